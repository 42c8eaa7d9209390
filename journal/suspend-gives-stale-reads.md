# Cached names, attributes and mappings are briefly stale

**This bug is open.**

## How it shows

Cached names, attributes and mappings are briefly stale after suspend to RAM. Do not suspend a node.

## The cause

The kernel's timeouts for cached names and attributes stand still during the sleep. Mappings are old until the supervisor has run, as on any machine that was frozen.

The background is in [Leases from the disk](leases-from-the-disk.md).

## What was tried

[The daemon's lease and the supervisor's timer](suspended-daemon-trusts-lease.md) now count the sleep. No more is possible once the machine has slept.
`thaw_processes` wakes all programs together, and tells none of them first. `fuse_dentry_revalidate` and `fuse_update_get_attr` compare their timeouts with `jiffies`, and send no request while those last.
So it is [a frozen machine](frozen-machine-stale-mapping.md), and needs a fence agent. A machine can be kept from sleeping with `systemctl mask sleep.target`.

## The test

No test on one machine can show it. The machine itself would have to be suspended.
