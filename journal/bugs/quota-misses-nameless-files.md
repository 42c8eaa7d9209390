+++
status = "fixed"
+++

# A deleted file that is open when a quota is first set never counts

## How it shows

A model, as a tester of 0.7.0, found it.

A deleted file that is open when a quota is first set never counts, and can fill the volume past a tree's and its owner's limits.

A job keeps its scratch data in a file that it has deleted, as `tmpfile` makes. Root sees the volume fill, and gives the show and the user 4 MiB each.
Both quotas say that nothing is used. The job writes 64 MiB more, and is never refused.

Right: docs/quotas.md says that a deleted file counts until nobody has it open, and that a user's quota covers all that she owns.
Promises: P370, P372. It takes plain use.

## The cause

The first count (`Walker`, crates/fs/src/calls/quotas/walk.rs) reaches only inodes that have a name. It visits no slot's list of orphans.
An inode without a tag is charged to nobody, not even its owner (`Transaction::enter_charges`).

## The fix

After the last directory, the walker takes in every slot's orphans (`peers::orphans`). It asks each node, from level 17, and reads the other slots from the disk.
A walk of the whole volume takes all, and the removal of a quota takes those with its tag. For a new tree, each node remembers the directory in which it made each orphan.
That is in memory only, which leaves [one case open](orphan-forgets-its-tree.md).

It costs a walk one message for each node, and one lock for each orphan that it may have to move. An unlink costs an entry in a map until its file is freed.

The reaper meets every orphan twice a second, and could have tagged them with no message. That was not built: `quota set` would return before the limit held.

## The test

[`quota-misses-nameless-files`](../../tests/bugs/wrong/quota-misses-nameless-files.py) showed it. The stories `a_deleted_file_that_is_open_counts_in_the_trees_where_it_was` and `a_users_quota_covers_the_orphans_of_a_vacant_slot` add trees, removals and a dead node.

A second model attacked it with 1,500 orphans on each of three nodes, one of which was killed or paused, and beside nodes of 0.7.0. Every count ended, and `fsck` was clean. Below level 17 a new tree takes in no other node's orphans, and a user's quota took in all.
