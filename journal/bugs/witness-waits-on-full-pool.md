+++
status = "open"
class = "hangs"
issue = "**On a Ceph pool that others have filled to the brim, a file's lock may be unable to leave its node,** so calls on it elsewhere give `EIO`. Make room in the pool."
no_test_yet = "It needs a changed inode whose witness has never been written, in an object that holds nothing after it."
+++

# An inode's first witness cannot be written on a full pool

## How it shows

`a_pool_that_others_fill_to_the_brim_is_still_read_and_fences_nobody` failed in one of two whole runs. A node logged that a commit waits for room, and another's `stat` gave `EIO`. No release has it.

## The cause

This is from reading. A full pool refuses a write that lengthens an object. An inode's witness is first written when the inode is put in place, and lies past the object's end unless data follows it there.
The failing node had slot 1, so no data had been put in the root's group.

## What is fixed, and what is left

`format` now writes the root's witness, and that test then passed 8 of 8. The root of an older volume, and an inode in a group without data, still have the fault.
Writing a group's last witness when the group is first used would end it for new groups. Leaving out a witness that finds no room would end it for all, but a witness that vouches for a freed inode must then be shown to do no harm.
