+++
status = "open"
class = "hangs"
issue = "**With no fence agent, a crashed daemon keeps its locks if etcd stalls for a second just then,** though its supervisor has emptied the cache. Mount again on that machine, as the `glockworks-mount@` service does by itself."
scripts = ["missed-farewell-keeps-locks"]
+++

# A crashed daemon keeps its locks if its fencing starts a second late

## How it shows

An independent tester of the fix for [a farm with no fence agent](no-fence-agent.md) found it.

A farm of several machines has `fence_agent = "none"`. A daemon is killed while etcd stands still for 1.5 s, and nothing starts it again, as with a mount from `/etc/fstab`.
Another node still could not write a file that it had read 35 s later, in 3 runs of 3. It could after `glockworks fence NODE --is-off`. A stall of 1 s was enough in a fourth run.
With no stall the write succeeds after 0.1 s (2 of 2). With release 0.5.0 and the stall it does after 2.1 s (2 of 2), so this is new.

It breaks P72. Its exception points to [failures.md](../../docs/failures.md#without-a-fence-agent), by which a crashed daemon's locks move "when its supervisor has emptied the cache, if that takes under 2 s".

## The cause

The sentry's farewell is the only proof that such a machine gives. `linger` (crates/mount/src/supervisor/sentry.rs) keeps it for 750 ms at most, and never past the lease. That suited a farewell which only shortened the wait.
The fencer asks only once the view has marked the member dead, which needs etcd. By then the supervisor and the undertaker have ended.

By reading, the proof is also lost if the fencer dies or hands its turn back after it has heard, since the view does not record a farewell. And a daemon that is killed after its lease has ended leaves no time to ask at all.

## A cure to try

Let the undertaker stay as the sentry until the member has left the view, or another mount takes its place. It must give up the proof file's lock first.
Have the fencer go on asking during the step `proof`, where `listen_for_farewell` (crates/cluster/src/member/duties.rs) now stops after one lease, and record the answer as `Change::Proof`.

## The test

[`missed-farewell-keeps-locks`](../../tests/bugs/stuck/missed-farewell-keeps-locks.py) is expected to fail. `CONTROL=1` leaves etcd alone.
