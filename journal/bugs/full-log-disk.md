+++
status = "fixed"
+++

# A full or stalled log ended or froze any process

## How it showed

With a node's log on a full disk, a pause of the store ended the node. With a log whose reader had stalled, the daemon froze
and was fenced. In both cases the supervisor failed in the same way, just before it would have emptied the kernel's cache, so a
mapping went on showing old data. The store and the masters died of a full log too.

## The cause

Each line was written on the thread that logged it, and a write that failed was a panic.

## The fix

Lines go through a queue of 4 MiB to a thread of their own (`cli/src/logging.rs`). A line that does not fit or cannot be written is dropped,
and a later line says how many were. A panic's report and a role's last error take the same way, and the process waits at most a second for them.

## The test

`full-log-disk` and `blocked-log-stale-mapping` in `tests/bugs/lost`, and the unit tests of `logging.rs`.

## The cost

By reading: one more thread in each process, and a process that is killed can lose the lines of its last moment.

## Attempts to break it

A store whose disk has failed writes its last line straight to standard error, and then aborts. With a stalled log it waited for ever, and so was never started again.
It now waits a second at most (`crash` in `disk/src/store/error.rs`, and `stalled-log-keeps-failed-store` in `tests/bugs/stuck`).

By reading, every other way out of a daemon passes through the wait for the queue, except a signal, a stack overflow and a failed allocation.

A second reading of the store's last words found nothing: it aborts within a second, even if no thread can be started to write them.
