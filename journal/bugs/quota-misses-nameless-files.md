+++
status = "open"
class = "wrong-data"
issue = "**A deleted file that is open when a quota is first set never counts**, and can grow without limit."
scripts = ["quota-misses-nameless-files"]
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

## What was tried

Nothing yet.

## The test

[`quota-misses-nameless-files`](../../tests/bugs/wrong/quota-misses-nameless-files.py) is expected to fail.
