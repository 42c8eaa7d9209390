+++
status = "open"
class = "wrong-data"
issue = "**The file position is wrong after an append** that overlaps another node's change of the size. An unlock from `SEEK_CUR` then gives `ENOLCK` and frees nothing, even after a seek, unless it is from the start and names all that its owner holds. Hold a lock, or do not rely on the position."
races = ["racing-append-position-is-wrong", "unlock-at-wrong-position-is-refused"]
+++

# The file position is wrong after appends that race

Its finder was not noted when it was listed.

## How it shows

The file position is wrong after an append that overlaps another node's change of the file's size, or that begins while its node is fenced. The bytes are in the right place.

## The cause

Two kernels with the same size each start an append there, and only one of the appends can be put there.

## What was tried

[Telling every handle of growth](append-position-is-wrong.md) cured appends that take turns. For the others FUSE leaves no way:

- `fuse_direct_write_iter` calls `generic_write_checks`, which sets the position to the kernel's size, before any request is sent. So no lock of ours can be taken first.
- `fuse_direct_io` adds the reply's length to that position. The reply has no other field, and a length greater than the request's gives `EIO`.
- `fuse_dev_do_write` refuses the errors that would restart the call.
- `lseek` with `SEEK_CUR` goes to `generic_file_llseek`, and sends no request that could correct it or fail.

Refusing each append that loses such a race would leave no wrong position, but most appends to a busy log would fail.
For a call through an `io_uring` without `O_DIRECT`, a reply of no bytes [does not restart it either](racing-ring-write-is-in-doubt.md#what-was-tried).

So no reply can cure it. A second reader checked `fuse_direct_write_iter`, `generic_write_checks`, `fuse_direct_io` and `fuse_file_llseek` against the source, and agrees.

**Stopping the caller** was built in ba2d85fe, and taken out again. The daemon detained each thread whose append had raced, and moved a copy of its descriptor before it let go.
Both scripts then passed, in one run. These figures are from a crowded machine, and a build that is not fit for timing:

| | Without | With |
|---|---|---|
| Appends a second to one log, from four nodes | 5,151 and 5,562 | 2,041 and 1,988 |
| Pauses of the daemon that left the appender stopped | 0 of 40 | 6 of 40 |
| That appender, 45 s into a pause | Its calls return | Still stopped |

The supervisor cannot let go of another process's tracee, so a frozen daemon hung ordinary loggers for good. That is worse than this bug.
It is left to try a tracer in a process of its own, which lets go after a time.

## The verdict

Within FUSE there is no cure. The kernel sets the position before it sends any request, and a write's reply has only a length, in Linux 7.3 too. By reading, GFS2 also picks the offset after it has dropped its lock.

## The test

[`racing-append-position-is-wrong`](../../tests/bugs/wrong/racing-append-position-is-wrong.py) is expected to fail.
So is [`unlock-at-wrong-position-is-refused`](../../tests/bugs/wrong/unlock-at-wrong-position-is-refused.py): an unlock from that position gives `ENOLCK`, and frees nothing. [Letting it through](unlock-after-append-frees-wrong-bytes.md) was tried, and was worse.
Moving its range by the append's error is left to try, but would be wrong after a seek to that very position.
