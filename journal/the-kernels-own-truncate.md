+++
topic = "kernel"
+++

# The kernel's own truncate

**A truncate through a handle is refused unless the kernel has first given notice of it.** Without that rule,
one failed `io_uring` or AIO write destroyed all that other nodes had appended since this node last looked.

## The problem

It was found by asking what the kernel does by itself with its copy of a file's size. When an asynchronous write past that size
fails, it truncates the file back to it. On one machine that only removes what the write left behind. Here the size may be hours old.
Node 0 wrote 4 KiB to a log, node 1 appended and synced 40 KiB, and node 0's next AIO append failed. The log was 4 KiB long again.
That happened with a full volume (`ENOSPC`) and with a bad buffer (`EFAULT`), with and without `O_DIRECT`, on every try.

No test saw it, because none made a failing asynchronous call, and the simulator's kernel has no such calls.

## The options

The request is the same as that of `ftruncate`. Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse a truncate that follows a write that we failed | A bad buffer sends no write. Programs also truncate after a failed write on purpose. |
| Refuse a truncate to the kernel's own size | Programs ask for that too, and the size may be raised while the request is on its way. |
| Ask `/proc` which call the thread is in | It does not show the calls of `io_uring`'s workers, which can also truncate on purpose. |
| Require the question about capabilities | The kernel asks it before every truncate by a program, and not before its own. It costs no request. |

The kernel ignores the error, and the write's caller gets the write's own.

## Since then

Threads outside the daemon's process namespace all have the number 0, so a question that no change followed, as from `copy_file_range`,
could vouch for such a thread's rollback for a minute. The rule now asks for [the notice](notice-of-a-truncate.md) instead. That comes
under the kernel's lock, and the next request that needs the lock ends it.
