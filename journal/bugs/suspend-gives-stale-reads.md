+++
status = "fixed"
+++

# Cached names, attributes and mappings are briefly stale

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** No test suspends a machine. To the others it is a frozen one, which is the case `freeze` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py). Until 0.6.0, what follows was true of [a farm that chose `"none"`](no-fence-agent.md).

## How it shows

Cached names, attributes and mappings are briefly stale after a suspend to RAM that bypasses systemd. Do not suspend a node.

## The cause

The kernel's timeouts for cached names and attributes stand still during the sleep. Mappings are old until the supervisor has run, as on any machine that was frozen.

The background is in [Leases from the disk](../leases-from-the-disk.md).

## What was tried

[The daemon's lease and the supervisor's timer](suspended-daemon-trusts-lease.md) now count the sleep. No more is possible once the machine has slept.
`thaw_processes` wakes all programs in one loop, and lets none go first. `fuse_dentry_revalidate`, `fuse_update_get_attr` and `fuse_permission` compare their timeouts with `get_jiffies_64`, and an ordinary walk or `stat` sends no request while those last.
Those three have been read in `fs/fuse/dir.c`, and the loop in excerpts of `kernel/power/process.c`. So it is [a frozen machine](frozen-machine-stale-mapping.md), and needs a fence agent.

[systemd now refuses to sleep](systemd-suspends-a-node.md) while a volume is mounted. What is left is root's own write to `/sys/power/state`, of which the kernel tells no program beforehand, and a machine without the package's units.
No fix is left to try.

## The test

No test on one machine can show it. The machine itself would have to be suspended.
