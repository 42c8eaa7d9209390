+++
status = "fixed"
+++

# `fsck` refuses a volume whose superblock has rotted

## How it shows

The superblock's sector is garbled in the store's own files. Nodes mount from the copy, and log that `fsck --repair` will mend it.
That ends with `something else has been written over its start, such as a partition table or another file system`, and mends nothing. Its advice is to zero the disk's first 60 KiB by hand.

It showed in 4 runs of 4, and in none of 3 in which the copy rotted instead. By reading, two rotten bytes in the unused part of the first 60 KiB do the same once the superblock is damaged at all.

It was found by an independent tester of the operator's tools.

## The promise

P346 and P118: a repair writes a damaged superblock again from its copy, rot on the store included. P274 excepts only what another program seems to have written, and the store's checksums show that none has.

## The cause

`superblock::read_any` judges the first 60 KiB with `holds_other_data`. For a node, a rotten sector is one repeated byte, which says nothing. `SalvagingDisk` (`crates/disk/src/salvage.rs`) gives `fsck` the rotten bytes themselves.

## The fix

`holds_other_data` no longer sees the sectors that the disk has salvaged. A repair zeroes those that lie between the two superblocks, since with sound checksums they would look like another program's the next time. It costs nothing.

## The test

[`rotten-superblock-blocks-repair`](../../tests/bugs/stuck/rotten-superblock-blocks-repair.py).
