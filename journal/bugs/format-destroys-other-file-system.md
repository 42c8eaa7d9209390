+++
status = "fixed"
+++

# `format` destroyed another file system without `--force`

## How it showed

An independent tester of the operator's tools found it. Pointed at a device with the signature of GFS2, btrfs or a RAID member, `glockworks format` said "Formatted", and had zeroed the first 16 MiB.

## The cause

A disk counted as blank if its first 4 KiB were zeros. These formats leave that block empty.

## The fix

Without `--force`, the first and the last 2 MiB must be zeros. The end is where older RAID sets keep their signature. The check comes before the format registers its key, so a refused device is not even reserved.
A first format that is cut short leaves both ends blank, and can still be run again.

Such disks are now formatted with `--force`, which keeps the cluster's ledger. So on a disk without a superblock it keeps that area only if it holds a sound record, and the two errors that tell how to destroy a volume on purpose say to zero all 16 MiB.

## The test

`tests/bugs/lost/format-destroys-other-file-system.py`, which writes the signatures itself, and two tests in `crates/format/tests/format/making.rs`.

## The cost

A format reads a few MiB more. A used disk whose signatures alone were wiped now needs `--force`. Data that lies only in the middle of a disk is still not seen.
