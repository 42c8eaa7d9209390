+++
status = "fixed"
+++

# A rename gave `EIO`, seconds after the kernel had refused its thread's last

The simulator found it, in seed 5 of `moves`, once [a change to `close`](closed-truncate-comes-back.md) had shifted that seed's timing.

## How it showed

A rename started over, and its second pass ended with the kernel's own `ENOTEMPTY`. Two seconds later the same thread began another rename, whose first lookup gave `EIO`. There was no fault.

## The cause

No request says that a pass has ended so. The lookup was taken for the next step of that pass, whose first name had changed since. A second pass cannot start over, so `check_pair` failed it.

## The fix

A pass whose names have been let go, because its thread seemed to have left the call, is told to start over at that point. It costs no event. A call that comes within 10 ms of the refused one is still taken for its pass, but the names are still frozen then.

## The test

Only that seed, which passed with the fix and no other change in its course. There is no story.
