+++
status = "open"
class = "users"
issue = "**A user can delay the start of a supervisor or an undertaker, or the reopening of a SAN device**, by holding the lock of `/proc` itself. No way round is known."
races = ["user-delays-supervisors-start"]
+++

# A user can delay the start of a supervisor or an undertaker, or the reopening of a SAN device

## How it shows

A user can delay the start of a supervisor or an undertaker, or the reopening of a SAN device, by holding the lock of `/proc` itself. No way round is known.

If both die meanwhile, [nobody empties the cache](user-stalls-replacement.md#what-is-left) of a node that loses its lease, and on [a farm with no fence agent](no-fence-agent.md) its mappings show old data. With an agent they do not: see the case `leave_unwatched` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py).

## The cause

Those go through `/proc/self` of the shared `/proc`. So does the start of any Rust program, whose runtime has the C library read `/proc/self/maps` before `main`.

The background is in [A user could lock a folder of `/proc`, and the daemon waited for it](proc-read-stops-daemon.md).

## What was tried

[No event loop waits for such a start](user-stalls-replacement.md) any more. Every look at a caller now goes through a private procfs, and so do an unmount and the search for a mount's processes.
With the lock held, the program was started by its path in another procfs. It still hung, at `/proc/self/maps`, as did one that was started by its plain path. So the node's own restart waits too.

A small program with `#![no_main]`, which skips that runtime, did start and end with the lock held, while a plain one beside it hung. So a fix is left to try: that entry point, a start through the private procfs, and a private one for the SAN device.
It has not been built into `glockworks`. Every role would lose the runtime's report of a stack overflow, and would have to reopen closed standard streams itself, and the lock would still hang any other program that looks in `/proc`.

## The test

[`user-delays-supervisors-start`](../../tests/bugs/users/user-delays-supervisors-start.py) is expected to fail, though it may pass by chance. No undertaker is replaced while a user holds the lock.
So is [`user-leaves-node-unwatched`](../../tests/bugs/users/user-leaves-node-unwatched.py), in which both are killed and a mapping keeps its old page. Each script locks a `/proc` of its own. The reopening of a SAN device has no script.
