+++
status = "fixed"
+++

# Mappings and `sendfile` show old data for good, and `fstat` can give an old size

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** A restart no longer spares the machine. The cases `kill` and `kill_and_restart` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) cover it. Until 0.6.0, what follows was true of [a farm that chose `"none"`](no-fence-agent.md).

## How it shows

Mappings and `sendfile` show old data for good, and `fstat` can give an old size, if a node's daemon, supervisor and undertaker are killed together, on a farm with no fence agent. Configure a fence agent that powers it off.

## The cause

A load from a mapped page runs no code, and nobody is left to empty the kernel's cache.

The background is in [The supervisor](../the-supervisor.md).

## What was tried

The undertaker keeps away from what kills processes together. Beyond that, no fix is possible on the machine. A load from a mapped page enters neither the kernel nor any program of ours.
The last close of the device (`fuse_dev_release`) only aborts the connection (`fuse_chan_abort`, in older kernels `fuse_abort_conn`). That ends requests and wakes pollers, and visits no inode. Both functions have been read in `fs/fuse/dev.c`.
A mapped page goes only for a notification, a reply, a program's own call or a lack of memory, and nobody is left to send the first two.
Nor can a later process do it, since the mount is then [aborted](aborted-connection-stale-mapping.md). The other nodes cannot tell this from a machine that has died, so only a power fence helps.

Whatever restarts the node could kill the programs that map the dead mount. [That was tried](aborted-connection-stale-mapping.md#what-was-tried), and still left old data. Here it is worse, since a later process cannot tell whether a purge had finished,
and would kill those programs after every crash. No fix is left to try.

A second reader of `fuse_dev_release` and `fuse_chan_abort` agrees.

## The test

[`killed-node-stale-mapping`](../../tests/bugs/lost/killed-node-stale-mapping.py) is expected to fail without a fence agent.
