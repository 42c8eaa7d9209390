+++
status = "fixed"
about = "as on ext4"
+++

# A job that has detached itself from a lock's holder outlives the lock

Found while making the fix that is named below.

## How it shows

It is what [the fix for a holder's children](holders-child-overwrites-next-holder.md) leaves. A holder starts a job, which closes the descriptor and forks into a session of its own. The node is fenced, and kills the holder.
The job overwrites what the next holder has synced.

By reading, these escape too:

- The child of a holder that ends on the fault's own error, if another process took the lock, if all three of the node's processes were killed, or if [the tree](failing-holder-leaves-child.md) was not recorded in time.
- A worker that is older than the lock, and is only told what to do.
- A process of another user than the one who locked, unless that was root or a holder has started it. Otherwise any job could end its launcher, by locking the log that it was handed.
- Any holder on a node that was detached by `umount -l`, if its folder has been mounted again and all three of its processes are then killed.
- An orphan of a process that [has not been examined yet](unexamined-root-heir-goes-on.md).
- Process 1, and one of root's that did not take the lock and has the description only in flight on a socket, or registered with an `io_uring`.

## The cause

Linux keeps no record of an orphan's first parent.

## What was tried

Orphans are followed by their session and process group. To kill every orphan of the holder's user that is younger than the lock would end other jobs' daemons.

An attempt whose code was not kept followed forks with perf events. It did catch detached jobs. But when process numbers were reused it killed strangers and spared jobs, and it doomed services.

Two ways are left to try. The kernel's connector reports each fork, but only to a process in the machine's first namespaces, and it drops reports under load.
A value in the taker's unused `RLIMIT_LOCKS` would be inherited through any fork. To set it for another user's process needs `CAP_SYS_RESOURCE`, which a node need not have, and which the test machine withholds.
By reasoning, any inherited mark would also doom a service that a holder happens to start, and would miss `flock 9`, whose taker starts nobody.

## The verdict

A local disk does the same. A program that has closed the descriptor holds no lock, and when the holder is killed, Linux ends nothing else. The node kills more than that already.

## The test

[`detached-job-outlives-lock`](../../tests/bugs/lost/detached-job-outlives-lock.py) fences the holder's node, and on ext4 and XFS kills the holder. On all three the job then overwrites what the next holder has synced.
