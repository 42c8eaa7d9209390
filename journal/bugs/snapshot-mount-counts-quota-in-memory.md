+++
status = "fixed"
+++

# The mount of a snapshot that was taken during a quota's first count outgrows its memory budget

## How it shows

A model, as a tester of 0.7.0, found it.

A snapshot that was taken during a quota's first count grows by 1.4 KiB for each file of that tree whenever it is mounted, whatever `memory` says, and nobody need read anything.

Here 150,000 files take a daemon with a budget of 64 MiB to some 300 MiB, where one for a snapshot from just before stays at its first size. For the brief's 30 million files that is over 40 GiB.
The first quota for a user counts the whole volume, so the hourly schedule is likely to take such a snapshot. Any artist's look then mounts it, on a render node or the store's machine, and so does a backup.
Right: no daemon outgrows its budget (P9), and a snapshot is only read (P231).
It takes plain use. With CONTROL=1 the snapshot is taken once the count has ended.

## The cause

The snapshot's private node finds a walk whose walker is gone, and takes it over (`walk_when_due` in fs/src/calls/quotas/walk.rs). It rewrites every inode and its witness,
and `Scratch` (disk/src/scratch.rs) keeps each write in memory for good. `Data::scrub` looks at `snapshot_time` before it writes, and the walk does not.

## The fix

A snapshot's node takes over no walk, and neither reaps nor sweeps. Reaping was the same bug, by reading, for a snapshot from just after a large deletion.
Such a snapshot shows its quota as still being counted, which is what it holds. Its node still takes in the intents of its own slot, and gives an old volume this release's features. Both are bounded.

## The test

[`snapshot-mount-counts-quota-in-memory`](../../tests/bugs/stuck/snapshot-mount-counts-quota-in-memory.py) showed it. It [has changed](../changes-to-tests.md), since it waited for the snapshot's count to end.

A second model attacked it with snapshots of a hot directory, taken while four nodes made, renamed, linked and removed names and one was killed. Each synced name and each count of links was right, and `df` answered. Files that were waiting to be freed now stay in a snapshot's count.
