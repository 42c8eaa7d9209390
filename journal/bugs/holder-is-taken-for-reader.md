+++
status = "open"
class = "two-holders"
issue = "**A process that only inherited a `flock` or an open file description's lock can outlive it,** if another handle of that file on its node has the same access mode and the process has lost its parent or was sent the descriptor. Its own descriptor fails, but it can change other files. Take the lock in the process that does the work, or use an `fcntl` lock."
scripts = ["holder-is-taken-for-reader"]
+++

# A holder is taken for a reader, and outlives its lock

## How it shows

A shell holds a `flock`, and starts a job by way of a process that ends. Another program has the lock file open in the same mode, by way of a thread that has ended. The node is fenced.
The shell is killed, but the job goes on, and can overwrite what the next holder has synced.

[A waiter that has ended](ended-waiter-spares-holder.md) no longer has this effect.

By reading, these escape too, if the file has such a second handle:

- An orphan whose new parent had opened the file before the orphan was born.
- A process that inherited the lock, and had opened and closed the file for itself just as the node failed.

And these do even without one:

- A process of another user than the one who locked, unless that was root. Otherwise any job could end its launcher, by locking the log that it was handed.
- Process 1, which nobody can kill.
- One that has the handle only in flight on a socket, registered with an `io_uring`, or in a thread's own table of descriptors.
- One that has it only by a mapping, and whose list of mappings is longer than 16 MiB.

## The cause

FUSE says through which handle a lock is taken, but not who shares that handle. `/proc` shows a descriptor's file and mode, but not its handle.

## What was tried

[The decision](../a-lost-lock-ends-its-holder.md) has the rule, and the other ways. To settle this doubt the other way would kill every reader whose opening thread has ended, which is far more common.

## The test

[`holder-is-taken-for-reader`](../../tests/bugs/lost/holder-is-taken-for-reader.py) is expected to fail.
