+++
status = "fixed"
+++

# A repair put rescued files into a user's `/lost+found`

## How it showed

A user who could write to the volume's root made a directory called `lost+found`. After a repair, that user read a file which another's private directory had shielded.

## The cause

The repair used any directory of that name.

## The fix

It uses one only if root owns it and nobody else has any access. Otherwise it tries `lost+found.1` and so on, and makes the first that does not exist. When no inode is left for a
directory, rescued files go in the root, which shields nothing, so they now lose their permissions for the group and for others.

## The test

`only_a_lost_and_found_that_is_roots_alone_is_used` in `crates/format/tests/format/repairing.rs`, and `tests/bugs/users/repair-into-users-lost-found.py`. The case with no inode left has no test of its own.

## The cost

None.

## Attempts to break it

The Rust test fails without the check of the owner and the mode. Reading found no way round it.
