+++
status = "fixed"
+++

# A fault on a locked file spun while its host was of release 0.6.0

Only a farm in the middle of an upgrade had this. A program on an upgraded node had a hot file locked and mapped writable, as LMDB's users do. If the file's host still ran 0.6.0, each fault waited until the file cooled, a node joined or left, or its deadline passed. No answer was wrong.

## The cause

Since 0.7.0 a host ends each answer with a *verdict*, which says whether the file has ever lost anything. Any other verdict than yes makes the caller forget its counts of losses. An answer of 0.6.0 has none, which was taken for a no.

A fill of a locked file may hand its pages out only with the counts at hand. So it asked for them, filled again, and lost them to that fill's own answer.

## The fix

An answer with no verdict changes nothing, as in 0.6.0. Counts are kept only within one roster, and the level rises only after the last such host has left. So none that it has left in place can decide a tile's `msync`.

## How it was found

In [the first upgrade of a real farm](../upgrading-a-real-farm.md), one load took 8.4 s, and ended as an old node unmounted. That broke no limit, and showed only as the run's longest call. A minute more of the same load did not repeat it.
A first direct test passed too, though slowly: with one node at work the file cooled, which ended each spin. With two writers beside it, the step `mappers` hung until it was killed.

`a_fill_from_a_host_that_gives_no_verdicts_leaves_the_counts_of_losses_at_hand`, in the simulator, cuts the verdicts off its hosts' answers. It fails without the fix.
