+++
status = "fixed"
+++

# A rename or a removal was refused by a new mode and an old name

## How it showed

In about 1 of 1,000 seeds of `permissions`, a rename, an `unlink` or a `chmod` was refused, and no order of the calls explained that. In seed 30569, at bf39d23,
a rename gave `EACCES` while another node first moved its source away and then took write permission from the directory. The only right answer was `ENOENT`.

## The cause

The kernel looks the names up, then checks the directories' modes, and refuses by itself. The names were from before one change, and the mode from after the next.
[The earlier cure](sticky-bit-judges-an-old-name.md) covered only a sticky bit, and only names that had just been looked up in that same directory.

## The fix

The kernel always asks for a directory's attributes before it gives `EACCES`. If the mode may refuse the caller, and that is in a rename or a removal, each name that it may be using
and whose lock has left is resolved again: those that it looked up in either directory, and those that were cached. If one has changed, the call starts over with its names frozen.
The mode is read again afterwards, and the check is repeated if it differs.

The kernel does not ask before it gives `EPERM`. So it may not keep a sticky directory's attributes while another thread may be relying on a name in it.

## The test

`a_new_mode_is_not_judged_together_with_a_name_that_had_gone_before` and `another_thread_does_not_bring_in_a_new_sticky_bit_behind_the_back_of_a_removal`,
in `crates/sim/tests/scripts/refusals.rs`. Without the fix they get `EACCES` and `EPERM`.

## The cost

By reading: one look at `/proc` for a request for the attributes of a directory that its caller may not change, if a lock has left since its last lookup.
And one more request for each walk through a sticky directory, while the last lookups of another thread were in it.

## What is left

Seeds 70689, 72437 and 72523 no longer fail, and were not traced. A removal by a 32-bit program or through `io_uring` [needed another fix](unrecognised-removal-is-refused.md).

## Attempts to break it

By reading, the change only makes calls start over, and the file system still judges each change under its locks, so it can allow nothing new. On real mounts, two users tried some 9,300 times to remove, move or replace root's file
in a sticky and in a closed directory, while root kept replacing it from another node and their own node was fenced 14 times. None was allowed. `audit races` found nothing in 1,861 races,
and `sticky-directory`, `sticky-bit-judges-an-old-name`, `chmod-by-old-owner` and `open-after-chmod` did not show.
