+++
status = "open"
class = "hangs"
issue = "**A node stops, and gives `ENOTCONN`**, if its supervisor dies while the node has no lease. Let systemd start it again."
races = ["busy-supervisor-is-not-replaced"]
+++

# A node stops if its supervisor dies while it has no lease

## How it shows

A node stops, and gives `ENOTCONN`, if its supervisor dies while it covers for the daemon. It writes everything back first. Let systemd start it again.

## The cause

The calls that the supervisor held die with it, and so do its purge and its list of the ends that it has hidden. The cache must be empty within 250 ms, so the undertaker ends the mount.

## What was tried

[An idle supervisor is now replaced](supervisor-is-not-replaced.md).

A trial build replaced a covering one too, unless it owed the daemon a report. The successor began a new purge, and had the kernel send the held calls again, to fail them. The old undertaker gave it 250 ms to take office.
The node then lived through a pause of the store, and a later write succeeded, in two runs of two. But the successor failed every call until the lease was back, and the script got `EIO` in four runs of five.
By reading, the undertaker's wait also uses up the whole margin of the lease, so a successor that [a user holds up](user-delays-supervisors-start.md) would leave stale pages past its end. That is worse than stopping, and the build was thrown away.

A fix is left to try: the undertaker could purge while it waits, and the successor could fail only the calls that were sent again. The calls that were held would still give `EIO`.

## The test

[`busy-supervisor-is-not-replaced`](../../tests/bugs/stuck/busy-supervisor-is-not-replaced.py) is expected to fail.
