+++
status = "fixed"
+++

# A ring's `writev` of many short segments could be split

It is what [whole long writes](long-write-is-split.md) left, once [small writes of a ring were no longer refused](small-ring-write-is-refused.md).

## The cause

A short piece was written without a look at its caller while the file's lock was here. If the lock then left, nothing told the call's next piece from a new call, as a ring's worker shows no arguments.

## The fix

**A short piece goes without a look only if its thread's last look showed a call's extent** (`mount::callers::writers`). For any other thread the count of written bytes is read at each piece, so two pieces of one call are always known as such.
If the memory is wrong, as when a thread's number is used again, the next piece is refused. So it can cause one false `EAGAIN`, and no split.

| Option | Why not |
|---|---|
| Trust the thread that opened the handle | A ring's worker can open a file too |
| Read the count as the lock leaves | The thread may have begun its next call by then, so racing rings would get false errors |
| Go by the entries in the ring's queue | A program may fill them in again |

## The cost

One look for a thread's first write of 255 bytes or more, and again after a minute without one. A ring's worker pays a read of `/proc` for each such write.

## The test

[`ring-writev-is-split`](../../tests/bugs/wrong/ring-writev-is-split.py). Before the fix, 270 of its 300 calls were mixed.
