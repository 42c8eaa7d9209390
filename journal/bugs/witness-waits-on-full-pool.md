+++
status = "fixed"
+++

# An inode's first witness could not be written on a full pool

## How it showed

`a_pool_that_others_fill_to_the_brim_is_still_read_and_fences_nobody` failed in one of two whole runs. A node logged that a commit waits for room, and another's `stat` gave `EIO`. No release has it.

## The cause

A full pool refuses a write that lengthens an object. An inode's witness is first written when the inode is put in place, and lies past the object's end unless data follows it there.

## The fix

**A witness that finds no room is left out, if its sector is blank**, by a commit and by a replay. A blank sector vouches for nothing, so the inode is then as it is on a volume from before 0.7.0.
Any other witness still waits for room, since it may vouch for an inode that has been freed.

Writing a group's last witness when the group is first used was not built. It would not have helped older volumes.

## What is left

A new inode's own sector can lie past its object's end too, and that write must wait. By reading, 0.6.0 does the same.

## The test

`an_inode_without_a_witness_changes_nodes_on_a_full_pool`, in `crates/cli/tests/real/ceph/volume.rs`.
