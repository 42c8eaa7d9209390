+++
status = "fixed"
+++

# A `close` after a fencing failed and kept its locks

## How it showed

A fencing cut a file's writeback short. A program then locked the file with `fcntl` and closed a descriptor of it. The `close` failed, and the lock stayed.

## The cause

[Every other writeback is answered with success](close-that-fails-keeps-lock.md), but this one failed as its task was dropped. The kernel kept the error for the next `close`, which then sent no flush.

## The fix

It is answered with success too. The loss was recorded already, and a sync reports it from that record.

## The test

[`close-after-fencing-keeps-locks`](../../tests/bugs/stuck/close-after-fencing-keeps-locks.py) starts a writeback every 20 ms while the disk stalls, so that the fencing meets some. It showed the bug in 8 of 8 runs.

## The cost

None.

## Attempts to break it

By reading only, and nothing was found. A dropped writeback records its loss before it is answered, and a call cannot be answered twice. A panic aborts the daemon, so it sends no such answer.

## Since then

[A program that loses stores is killed](../a-lost-lock-ends-its-holder.md), so the script makes its stores in a child. Its checks are the same.
A second reader saw that the closes at the child's death could use up the kernel's errors, so the child now keeps only its mappings.
A third found that stricter, by reading. The script still does not demand that any close has failed, and the third did not run it without the fix.
