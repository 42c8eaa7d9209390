+++
status = "fixed"
+++

# A dead mount's locks move while a ring that `/proc` does not show holds a file

## How it shows

Reading the code while fixing [the search for readers](overlay-reader-is-not-seen.md) found it. A program makes a ring in its own memory and with no descriptor, as Linux allows from 6.5, registers a file with it, and closes that.
Its node's three processes are killed together. Another node's write and `fsync` succeed, and the ring can still splice the old page. That breaks P3.

## The cause

A search of `/proc` for readers found a ring by its descriptor or its mapping. Nothing in `/proc` shows one that has neither.
By reading, the same goes for a file that only the kernel holds, as for a loop device, and for one that moves between two processes during the search.

## The fix

The search has gone. [Only the end of the dead mount's superblock is proof](../a-machine-in-use-loses-power.md), and the kernel counts its users.

## The test

[`unlisted-ring-is-not-seen`](../../tests/bugs/lost/unlisted-ring-is-not-seen.py), where the kernel has such rings.
