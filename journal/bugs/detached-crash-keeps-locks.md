+++
status = "fixed"
+++

# A daemon that crashes after `umount -l` keeps its locks

## How it shows

An independent tester of the fix for [a missed farewell](missed-farewell-keeps-locks.md) found it. The code before that fix has it too.

A farm of several machines has no fence agent. A job holds a lock on a mount that has been detached, and the daemon is killed. Another node's write to that file was still waiting 13 s later, in 13 runs of 13.
It went on after `glockworks fence NODE --is-off`. Without the `umount -l` it succeeds at once (2 of 2).

It breaks P72. By [failures.md](../../docs/fencing.md#without-a-fence-agent), a crashed daemon's locks move "when its supervisor has emptied the cache".

A node that is stopped by `SIGTERM` while it is cut off also leaves no sentry, and its locks stay when the link is back (1 run). That table does allow this.

## The cause

By reading: the supervisor kills the job, which was the mount's last user, so the kernel ends the connection. `prepare_farewell` (crates/supervisor/src/sentry.rs) gives no farewell without one,
since it cannot tell this from an abort that leaves pages. `Leftovers::has_unreachable_cache` can, by whether the abort switch has gone.

## The fix

If the daemon is dead and the connection has ended, the supervisor or the undertaker watches the abort switch for up to 2 s. Once that has gone the kernel has no page of the mount, so the farewell is ready.

## The cost

After an abort that has left users, those processes stay for 2 s more. A node on a loopback address does not wait.

## The test

[`detached-crash-keeps-locks`](../../tests/bugs/stuck/detached-crash-keeps-locks.py), unchanged.
