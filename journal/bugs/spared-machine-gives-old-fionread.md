+++
status = "fixed"
+++

# `FIONREAD` is old on the dead mount of a machine that was spared

## How it shows

A daemon crashed. Its supervisor emptied the cache, and the next daemon [proved that](../no-lock-leaves-a-machine-with-power.md), so the fence agent was not run. A program still had a file open on the dead mount.
`read` and `fstat` failed there, but `FIONREAD` counted from the old size. On a node that was fenced and had rejoined, it was old until the file had been opened again.

## The cause

The kernel answers `FIONREAD` by itself, and takes no notification on an aborted connection.

## The fix

[A machine that has a file open is not spared](../a-machine-in-use-loses-power.md). With no agent, [a dead mount answers as ext4's does](dead-mount-gives-old-fionread.md). What `getcwd` gives on a failed node is [a limit](getcwd-on-fenced-node.md).

## The test

[`spared-machine-gives-old-fionread`](../../tests/bugs/wrong/spared-machine-gives-old-fionread.py) has a crash and a fencing by order. It used to insist that the machine kept its power, and now insists that it has lost it.
`proof-spares-machine` had programs with open files on the machine that it wanted spared, and now has none.
