+++
status = "fixed"
+++

# A disk that had been put to another use was still taken for the volume

## How it showed

A partition table or another file system's label was written over the start of the disk, and spared [the superblock's copy](superblock-has-no-copy.md) at 60 KiB.
Nodes, `grow` and `fsck --repair` went by the copy, and so would have written over the new owner's data.

## The cause

Anything that made the superblock unusable was taken for damage.

## The fix

We write nothing before the copy but the superblock's fields. So the copy is believed only if the rest of those 60 KiB says nothing: it may have sectors of one repeated byte, and one stray byte.
The fields themselves must still have the magic or the volume's id. Otherwise every join and every command refuses the disk, and says why. No list of other programs' signatures is needed.

## The test

`the_copy_of_the_superblock_is_not_believed_once_the_disk_has_another_use`, in `crates/format/tests/format/repairing.rs`.

## The cost

Damage that fills the first sector with noise now keeps nodes from joining, since it cannot be told from an encrypted disk's start. The operator must zero the first 60 KiB, as the error says, and nothing is lost by that.

## What is left

A program that leaves the superblock whole, or writes only zeros before the copy, leaves no sign there that the disk is now its own. Nodes that are running log the error, and go on until they next join.
