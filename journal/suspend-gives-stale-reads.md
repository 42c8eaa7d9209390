# Cached names, attributes and mappings are briefly stale

**This bug is open.**

## How it shows

Cached names, attributes and mappings are briefly stale after suspend to RAM. Do not suspend a node.

## The cause

The kernel's timeouts for cached names and attributes stand still during the sleep. Mappings are old until the supervisor has run, as on any machine that was frozen.

The background is in [Leases from the disk](leases-from-the-disk.md).

## What was tried

[The daemon's lease and the supervisor's timer](suspended-daemon-trusts-lease.md) now count the sleep. The mount could also inhibit sleep, which has not been tried.

## The test

No test on one machine can show it. The machine itself would have to be suspended.
