+++
status = "open"
class = "hangs"
issue = "**With no fence agent, a daemon that crashes after `umount -l` can keep its locks**, though nothing is left of its mount. Mount there again, or run `glockworks fence NODE --is-off`."
races = ["detached-crash-keeps-locks"]
+++

# A daemon that crashes after `umount -l` keeps its locks

## How it shows

An independent tester of the fix for [a missed farewell](missed-farewell-keeps-locks.md) found it. The code before that fix has it too.

A farm of several machines has no fence agent. A job holds a lock on a mount that has been detached, and the daemon is killed. Another node's write to that file was still waiting 13 s later, in 13 runs of 13.
It went on after `glockworks fence NODE --is-off`. Without the `umount -l` it succeeds at once (2 of 2).

It breaks P72. By [failures.md](../../docs/failures.md#without-a-fence-agent), a crashed daemon's locks move "when its supervisor has emptied the cache".

A node that is stopped by `SIGTERM` while it is cut off also leaves no sentry, and its locks stay when the link is back (1 run). That table does allow this.

## The cause

By reading: the supervisor kills the job, which was the mount's last user, so the kernel ends the connection. `prepare_farewell` (crates/mount/src/supervisor/sentry.rs) gives no farewell without one,
since it cannot tell this from an abort that leaves pages. `Leftovers::has_unreachable_cache` can, by whether the abort switch has gone.

## The test

[`detached-crash-keeps-locks`](../../tests/bugs/stuck/detached-crash-keeps-locks.py) is a race between the job's death and the farewell.
