+++
topic = "disk"
about = "who holds still for a snapshot, how one is mounted, and what a restore must forget"
+++

# Snapshots

**The problem.** An `rm -rf` was final, and a backup meant stopping the farm. File data is overwritten in place by many nodes, so snapshots inside the file system would be a new format.
The disk keeps them instead. We add only a *hold*, which makes the copy one of an instant, and a way to read it.

## Who holds

| Option | Verdict |
|---|---|
| Nobody | Right for an array whose snapshot is atomic. Not for a copy by `cp`, nor for Ceph, where a writer that has not heard of a snapshot changes it |
| The nodes, for every disk | My first plan. But the store goes on logging leases and moving its log into its files, so a copy of its folder could lack confirmed writes |
| The store for itself, and the nodes for other disks | Built. The store needs no word from any node, so a frozen one does not matter, and the bridged lease covers the wait |

The nodes' hold has three steps on one connection. Nobody is held until all have answered the first, so a silent node costs the others nothing. Each ends its hold when its own timer runs out or the connection breaks,
and says at the last step whether it held throughout. A snapshot gets its true name only after that. Replays are not held, since locks wait for them: a fencing spoils the snapshot instead.

**Two wrong guesses.** I meant to see that a handle had drained from how long it had been silent, which costs nothing. A device counts only the requests that are running, so the handle now keeps a list of its changes.

I also took an unchanged view in etcd for proof that nobody else had written. The simulator, which compares every sector across each hold, failed 1 of its first 150 seeds: etcd had come back from a backup, and lacked a member that was at work.
The command now reads the ledger too, before and after, and each node must still have its lease. With the ledger, 400 seeds passed, with 3,033 sound snapshots and 2,884 that were called spoiled.

## Reading one

| Option | Verdict |
|---|---|
| A small read-only server on `fsck`'s reader | Not built. It would need a second copy of names with intents, unsure links, permissions, access lists and FUSE |
| An ordinary node, with a master and a view in its own process, on a disk whose writes stay in memory | Built, in about 200 lines. Whatever the file system learns, snapshots have too |

## Restoring one

A copy's ledger lists the original's nodes, as if they had crashed. A cluster that found them there would have their machines' power cut, while they were rendering.
So `snapshot adopt` replays the journals and then blanks the ledger. The mount does the same, in memory.

I first wrote the manual with `tar --listed-incremental`. That compares change times with its own last start, so it would miss for good whatever changed between a snapshot and the start of its backup. `rsync` compares with the last copy.

## What it costs

Three snapshots each, with a `quick` build on four cores of a crowded machine, so these are upper bounds. The first two rows had four nodes at 40 render tasks a second and 1 GiB of textures. The others had two nodes that published small files.

| Disk | Writes held, s | Longest task, s |
|---|---|---|
| The store, on XFS | 0.08, 0.09, 0.10 | 0.45 |
| The store, on ext4, so every byte is copied | Two ran out at 2 and were thrown away; 1.28 | 2.2 |
| Ceph | 0.15, 0.19, 0.19 | |
| A loop device, copied by `cp` | 0.03, 0.03, 0.03 | |

A mount took 0.8 s. A reflink copy of terabytes was not tried, and nor were btrfs or a real array.
