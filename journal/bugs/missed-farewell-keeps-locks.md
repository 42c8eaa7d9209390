+++
status = "fixed"
+++

# A crashed daemon keeps its locks if its fencing starts a second late

## How it shows

An independent tester of the fix for [a farm with no fence agent](no-fence-agent.md) found it.

A farm of several machines has `fence_agent = "none"`. A daemon is killed while etcd stands still for 1.5 s, and nothing starts it again, as with a mount from `/etc/fstab`.
Another node still could not write a file that it had read 35 s later, in 3 runs of 3. It could after `glockworks fence NODE --is-off`. A stall of 1 s was enough in a fourth run.
With no stall the write succeeds after 0.1 s (2 of 2). With release 0.5.0 and the stall it does after 2.1 s (2 of 2), so this is new.

It breaks P72. Its exception points to [failures.md](../../docs/fencing.md#without-a-fence-agent), by which a crashed daemon's locks move "when its supervisor has emptied the cache, if that takes under 2 s".

## The cause

The sentry's farewell is the only proof that such a machine gives. `linger` (crates/supervisor/src/sentry.rs) keeps it for 750 ms at most, and never past the lease. That suited a farewell which only shortened the wait.
The fencer asks only once the view has marked the member dead, which needs etcd. By then the supervisor and the undertaker have ended.

By reading, the proof is also lost if the fencer dies or hands its turn back after it has heard, since the view does not record a farewell. And a daemon that is killed after its lease has ended leaves no time to ask at all.

## The fix

Whichever process has a farewell ready starts a *last sentry*: a new process that has only the socket, and says that nothing is left. The fencer asks for as long as it needs proof, once a second after the first lease.
One that has heard dismisses the sentry when the view has no member of that daemon any more. So a second fencer can still ask, and the view need not record the farewell.
The sentry also ends when a later daemon takes over the proof file, since that answers for the dead one.

| Option | Why not |
|---|---|
| The undertaker stays | It keeps the FUSE device, the board's memory and the lock on the proof, which the next daemon waits for |
| Stay while the dead mount is there | The proof would go with an `umount`, and the process would keep a mount namespace, and so that mount, for good |
| Record the farewell in the view | A fencer can die between hearing and recording |

Neither was built.

## The cost

A crash can leave a sleeping process, `last-sentry`, until the machine mounts again. That happens if nobody asks, or those who heard have died. A node on a loopback address leaves none, since its neighbours read its proof file.

## The test

[`missed-farewell-keeps-locks`](../../tests/bugs/stuck/missed-farewell-keeps-locks.py), which now also waits for the sentry to end. `CONTROL=1` leaves etcd alone.
