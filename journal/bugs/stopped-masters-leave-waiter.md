+++
status = "fixed"
+++

# A wait for a file lock never ends if all masters are stopped together

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

The last running master is stopped with SIGTERM, after another has died (or all are stopped at the same moment). A program that was waiting
for an `fcntl` or `flock` lock then waits for as long as no master runs, even once the holder has let go.
Right: the wait gives `ENOLCK` once its master has been out of reach for 25 s (P15, P13), as it does if that master is killed (the control).

## The cause

`Server::retire` (crates/cluster/src/master/mod.rs) leaves the view though nobody can take its shards. `Core::follow_masters`
(crates/cluster/src/member/masters.rs) drops its link, and `send_pulses` calls `give_up_records_at` only for masters that still have a link.

## The fix

Silence is now a shard's, and not a connection's. A shard that has no master counts as silent from the view that says so. That ends the waits for locks, and tells the mount of the outage. It costs nothing.

## The test

[`stopped-masters-leave-waiter`](../../tests/bugs/stuck/stopped-masters-leave-waiter.py) shows it on release 0.5.0.
