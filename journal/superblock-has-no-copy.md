# The volume is lost

**This bug is open.**

## How it shows

The volume is lost if its superblock is damaged. Keep a copy of the disk's first 64 KiB, and renew it after `grow`.

## The cause

The format has one superblock, and a repair cannot derive the geometry from anything else.

The background is in [Repairing a volume](repairing-a-volume.md).

## What was tried

Nothing has been tried. A second copy needs a new format.

## The test

[`superblock-has-no-copy`](../tests/bugs/lost/superblock-has-no-copy.py) is expected to fail.
