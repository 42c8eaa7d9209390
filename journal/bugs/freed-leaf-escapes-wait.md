+++
status = "fixed"
+++

# Blocks were freed while a file's leaf in place still claimed them

## How it showed

By reading, and then in a test of the cache. It does harm only if a repair must then discard that journal: the file gets back blocks that another has had since, as in [the older bug](discarded-journal-shows-other-file.md).

## The cause

The reaper waits until a file that has lost blocks has nothing unplaced from that commit. Old blocks are placed in small loads, and a load could end between the inode and its leaf.
If the next commit freed the leaf, it left the cache unplaced, and nothing was left to wait for. Yet the inode in place still pointed at the old leaf.

## The fix

A load that has any block of such a file takes them all. So either the leaf is placed, or the inode is not and the reaper waits for it.

To count the freeing of a leaf as one more cut would not do: the reaper waits only for the cuts that were durable when it began. To place every inode last would make a load as large as the largest directory.

## The test

`a_cut_is_waited_for_until_its_leaf_is_placed_though_the_leaf_is_freed`, in `crates/fs/src/volume/cache.rs`. The loss itself has not been shown on a mount.
