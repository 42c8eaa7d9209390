+++
status = "fixed"
+++

# A paused guest woke to show old names

A model found it by reading [the two stages](../fencing-in-two-stages.md), which brought it in. No release had it: in 0.6.0 [no lock moved without proof](../no-lock-moves-without-proof.md).

## How it shows

A node is paused with all its clocks, and there is no agent or it fails. Another node makes and syncs a file, in a directory that the first had read.
When the first goes on, `stat` there gives `ENOENT`. That breaks P3 and P6. Files' contents stay right, since their locks wait for proof.

## The cause

The first stage frees a directory once the lease and the kernel's timeouts have ended, by the fencer's clock. For the paused machine no time has passed, so its daemon answers from its cache.
By reading, that lasts until it hears that it is dead or its lease ends, which is 2 s at most.

Also by reading, [a suspend to RAM](suspend-gives-stale-reads.md) does the same for a moment. The lease counts that sleep, but the kernel's timeouts do not.

## The fix

Nothing on the machine can help, since it cannot tell that it stood still.
So only a member with a watchdog has two stages, or takes waivers. A watchdog is already forbidden on a machine that may be paused or suspended.
Two stages alone [did not save the main job](../fencing-in-two-stages.md#measured) anyway.

## The test

`paused-guest-shows-old-names` in `tests/bugs/lost` stops a node's processes, and turns their clocks back. No virtual machine was paused, and the kernel's own clock ran on.
