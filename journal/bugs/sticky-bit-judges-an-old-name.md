+++
status = "fixed"
+++

# A rename was refused by a new sticky bit and an old name

## How it showed

In the simulator, a user's rename gave `EPERM`. While it ran, another node had put the user's own file under the source's name, and only then made the directory sticky. No order of the calls explained the refusal.

## The cause

The kernel looks both names up, then asks for the directory's mode, and refuses by itself if that is sticky and a file is somebody else's. Here the names were from before the other node's rename, and the mode from after its `chmod`.

## The fix

Before a sticky directory's attributes go to a thread that has just looked names up in it, those names are resolved again. If one has changed and the thread is in a rename, an `unlink` or an `rmdir`, the call starts over.

## The test

`racing_system_calls_give_the_answers_of_one_machine` in `crates/sim/tests/files.rs` met it with seed 0 of `permissions`.
`tests/bugs/wrong/sticky-bit-judges-an-old-name.py` forces the order on real mounts, and so does `a_new_sticky_bit_is_not_judged_together_with_the_owner_of_a_file_that_has_gone` in the simulator's scripts.

## The cost

By reading, up to two more lookups for such a request, in sticky directories only.

## What is left

Cached names, a second directory and other modes [have been dealt with since](permission-refused-wrongly.md).

## Attempts to break it

An `unlink` was still refused, in the simulator, and now starts over too. On real mounts, two trials with the source's name looked up beforehand gave no refusal.
