+++
topic = "proof"
about = "backups, repairs, etcd and the upgrade from 0.5.0, and the leads that are left"
+++

# A tester of the operator's tools, for 0.6.0

A model that had not written the code tested 64a21240 for about 45 minutes, on three cores of an overloaded machine.

## What it found

| Bug | Takes |
|---|---|
| [A backup keeps a renamed file's old bytes](bugs/backup-keeps-renamed-files-old-bytes.md) | Plain use |
| [An upgrade that stops the farm keeps the old level](bugs/stopped-upgrade-keeps-old-level.md) | Plain use |
| [A backup of etcd lowers the level](bugs/etcd-backup-lowers-level.md) | A restore of etcd while no master runs |
| [A repair fences running nodes](bugs/repair-without-store-fences-live-nodes.md) | The store is down |
| [`fence` says that held locks are free](bugs/fence-says-held-locks-are-free.md) | A node's three processes are killed, and it mounts again |
| [A rotten sector cannot be written again](bugs/rotten-sector-cannot-be-rewritten.md) | Rot |

All came from reading the manual beside the code, or from an earlier lead, and then a directed trial. None came from random faults.

## What held

Four nodes made synced appends, renames, deletions, overwrites and stores, counted under a `flock`, and read each other's last confirmed values. A checker compared each snapshot, restore and final volume with
what had been confirmed. It did see the lines that `skip-damaged-log` gives up. The scripts were not kept. **In these runs no confirmed change was lost, no read was old, and each final `fsck` was clean.**

| Aimed at | What was done | Confirmed calls |
|---|---|---|
| `snapshot`, `grow`, `fence`, `drain` | 42 runs of one. Most were beside a power cut of the store, or a kill of a node, a master, etcd or the tool | 79,391 |
| Three members of etcd | 34 rounds in which they were paused, emptied or put back, most beside another fault | 46,544 |
| The upgrade from 0.5.0 | Twice by the runbook, with rollbacks, and a fault or either release's tool after most steps | 100,857 |
| Interrupted repairs | 9 crashes of everything, each with two repairs that a power cut of the store ended. The files were those of an adopted copy, but for directories' times, which were not compared | 22,651 |
| Long holds, and tools under paused or dead nodes | 11 rounds. The holds took 7 s | 23,899 |
| btrfs, with the manual's settings | Three backups of the store and their restores, a paused mount of a snapshot, and a snapshot of a full volume | 28,264 |
| `grow` | From 16 to 900 GiB in three steps, each of a full volume, with both releases mounted | 32,876 |
| `revoke` | Five times: with the node or a master paused, the store down, and etcd put back | 35,493 |

- A node that crashed under one release and came back under the other killed the holders of its locks, and reported its losses.
- A backup of the files to XFS kept every list, attribute, owner and time.
- [The recorder](../tests/promise-check/README.md) ran 14 times with two nodes of each release, eight of them with faults. One run broke promises: on a killed node, file handles gave `ENOMEM` and [the known `ESTALE`](bugs/dead-mount-makes-handle-stale.md).

## Leads

| Part | Lead |
|---|---|
| The store | Rot in the log's checkpoint stops the store for good, and `skip-damaged-log` does not help. The manual's table lacks that case |
| The store | After a clean stop, `skip-damaged-log` can give up the nodes' leaves. They then refuse the disk as old until etcd is emptied, which only their message says |
| `fence` | It once said "Fenced" after 1.0 s, while etcd was being put back. By reading, it takes any view that lacks the member for the end |
| `adopt`, `upgrade --fence-crashed` | By reading, they too cannot see running nodes while the store is down |
| Snapshots | By reading, a mount or a check makes a `reserve` in the snapshot's folder, of up to 8 GiB, which stays |
| Backups | A backup of the files to ext4 fails at an attribute that does not fit there, and never becomes `latest` |
| Not run | Ceph, a SAN, a fence agent, separate machines, cut links, and a real power cut of the store's host |
