+++
status = "fixed"
+++

# One bad bit in the superblock lost the volume

## How it showed

After one flipped bit in the superblock, nothing mounted, no dead node could be replayed, and `fsck --repair` could do nothing.

## The cause

Nothing else gives the volume's geometry, and there was one superblock.

## The fix

A copy lies at 60 KiB. Whoever cannot use the superblock logs an error and goes by the copy, so the farm works on. `fsck` reports either one if it is damaged, and a repair writes both.
A disk whose first block is wiped no longer passes for blank, so it is neither formatted unasked nor taken by another cluster.

The copy is always written first. Otherwise a crash during `grow` could leave a copy that lacks groups which files then come to use.

## The test

`tests/bugs/lost/superblock-has-no-copy.py`, and `a_damaged_superblock_or_copy_loses_nothing_and_is_mended` in `crates/format/tests/format/repairing.rs`.

## The cost

By reading, one more forced write for each change of the superblock. It is part of format 4.

## What is left

Wiping all of the disk's first 64 KiB takes both.

## Attempts to break it

A volume was made with the program of format 3. `up`, `fsck`, `fsck --repair` and `grow` each refused it, naming both formats and what to do, and `format` asked for `--force`. The old program then still mounted it and read its file.

The copy was also believed after another program had written over the first block. That has [been fixed](reused-disk-is-written-over.md).
