+++
status = "open"
class = "false-errors"
issue = "**`fsck` refuses a volume whose superblock the store's own disk has garbled**, and blames another program. Nodes still mount it. Zero the disk's first 60 KiB through NBD, and repair it then."
scripts = ["rotten-superblock-blocks-repair"]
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

## A cure to try

Give `holds_other_data` the marked sectors, and not the salvaged ones. Whatever another program writes through the store has sound checksums.

## The test

[`rotten-superblock-blocks-repair`](../../tests/bugs/stuck/rotten-superblock-blocks-repair.py) is expected to fail.
