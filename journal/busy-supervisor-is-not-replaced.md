# A node stops if its supervisor dies while it has no lease

**This bug is open.**

## How it shows

A node stops, and gives `ENOTCONN`, if its supervisor dies while it covers for the daemon. It writes everything back first. Let systemd start it again.

## The cause

The calls that the supervisor held die with it, and so do its purge and its list of the ends that it has hidden. The cache must be empty within 250 ms, so the undertaker ends the mount.

## What was tried

[An idle supervisor is now replaced](supervisor-is-not-replaced.md). A successor could also take a cover over, if the hidden ends were on the board and it had the kernel send the held calls again, to fail them.
That is left to try. It needs two faults at once, and would turn `ENOTCONN` into `EIO` for the calls under way.

## The test

[`busy-supervisor-is-not-replaced`](../tests/bugs/stuck/busy-supervisor-is-not-replaced.py) is expected to fail.
