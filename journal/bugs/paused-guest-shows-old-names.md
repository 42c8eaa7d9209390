+++
status = "open"
class = "wrong-data"
issue = "**A paused virtual machine can wake to show old names**, and old attributes of directories, if it was fenced meanwhile and no agent switched it off. Unmount before you pause or suspend a node."
scripts = ["paused-guest-shows-old-names"]
+++

# A paused guest wakes to show old names

A model found it by reading [the two stages](../fencing-in-two-stages.md), which brought it in. In 0.6.0 [no lock moved without proof](../no-lock-moves-without-proof.md).

## How it shows

A node is paused with all its clocks, and there is no agent or it fails. Another node makes and syncs a file, in a directory that the first had read.
When the first goes on, `stat` there gives `ENOENT`. That breaks P3 and P6. Files' contents stay right, since their locks wait for proof.

## The cause

The first stage frees a directory once the lease and the kernel's timeouts have ended, by the fencer's clock. For the paused machine no time has passed, so its daemon answers from its cache.
By reading, that lasts until it hears that it is dead or its lease ends, which is 2 s at most.

Also by reading, [a suspend to RAM](suspend-gives-stale-reads.md) does the same for a moment. The lease counts that sleep, but the kernel's timeouts do not.

## What could be done

Nothing on the machine can help, since it cannot tell that it stood still.
The first stage could be kept for members that have a watchdog, whose operator has already said that they are never paused, and for those that have said farewell.
That would cost little: two stages alone [do not save the main job](../fencing-in-two-stages.md#measured). It was not built, and `dead-controller-stops-farm` and the simulator's `dead_controllers` would then need watchdogs.

## The test

`paused-guest-shows-old-names` in `tests/bugs/lost` stops a node's processes, and turns their clocks back. No virtual machine was paused, and the kernel's own clock ran on.
