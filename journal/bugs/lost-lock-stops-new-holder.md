+++
status = "fixed"
+++

# A lock's new holder was taken for the old one

## How it showed

A supervisor had opened a lock file for a worker, which lost the lock in a fencing. The next worker opened the file itself and was granted the lock, but all its changes gave `EIO`.
So did those of an unrelated program that had opened the file in a thread that had ended. An independent tester of [the fix for lost locks](fenced-sqlite-spoils-journal.md) found it, and that fix had caused it.

## The cause

Descent from the broken handle's opener outweighed a process's own intact handle. And an intact handle whose opener had ended explained nothing.

## The fix

Of a process and its ancestors, the nearest that has used a handle of the file decides. The opener counts as a holder only once the lock's taker has ended.
While an intact handle has outlived its opener, having the file open proves nothing against anybody but a taker or such an opener.

## The test

`tests/bugs/wrong/lost-lock-stops-new-holder.py`.

## The cost

A holder that [cannot be told from a bystander](daemon-escapes-lost-lock.md) now escapes. No format or protocol changed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script also fails if its innocent program is killed.
