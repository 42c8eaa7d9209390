# A rename, `unlink` or `chmod` is refused wrongly

**This bug is open.**

## How it shows

A rename, `unlink` or `chmod` is refused wrongly in a race with other nodes' changes of owners, modes or names. Try again.

## The cause

The kernel can judge a name from before another node's change by a mode from after it. Not every case is traced. The simulator has shown it in about 1 of 1,000 seeds of `permissions`.

The background is in [A model of the kernel](a-model-of-the-kernel.md).

## What was tried

[One case is cured](sticky-bit-judges-an-old-name.md): a rename or a removal in a sticky directory whose names were just looked up.

## The test

The simulator has shown it with `permissions` 70689, 72437, 72523. Any change of timing can make a seed pass, and that is no cure. No script has been written yet. Those have passed since timing changed, but 30569 shows it, with `EACCES` from a rename beside another node's rename and `chmod`. It needs a script of the simulator that forces the order of events.
