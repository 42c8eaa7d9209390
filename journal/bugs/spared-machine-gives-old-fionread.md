+++
status = "open"
class = "wrong-data"
issue = "**`FIONREAD` on a dead mount misses what other nodes have written,** if its daemon crashed or is fenced, and its machine kept its power. `getcwd` there can keep a removed path until the new mount is in place. Call `fstat` first, which fails."
scripts = ["spared-machine-gives-old-fionread"]
races = ["dead-mount-gives-old-fionread", "getcwd-on-fenced-node"]
+++

# `FIONREAD` is old on the dead mount of a machine that was spared

## How it shows

A daemon crashes. Its supervisor empties the cache, and the next daemon [proves that](../no-lock-leaves-a-machine-with-power.md), so the fence agent is not run. A program still has a file open on the dead mount.
`read` and `fstat` fail there, but `FIONREAD` counts from the old size.

By reading, two short windows are left too. `getcwd` on the dead mount keeps a removed path from when the locks move until the new mount takes its place, which is about as long as the agent's trial.
And on a node that was fenced and has rejoined, `FIONREAD` is old until the file has been opened again for it.

## The cause

The kernel answers [`FIONREAD`](dead-mount-gives-old-fionread.md) and [`getcwd`](getcwd-on-fenced-node.md) by itself, and takes no notification on an aborted connection.

## What was tried

Nothing was built. The two cures are to cut the power after every crash that leaves a file open, or to kill every program that has one open. Both cost far more than a count that no `read` will follow up.

## The test

[`spared-machine-gives-old-fionread`](../../tests/bugs/wrong/spared-machine-gives-old-fionread.py) is expected to fail.
