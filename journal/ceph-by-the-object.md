+++
topic = "store"
about = "a check for rollbacks inside each read, and one write for each object"
+++

# Ceph by the object

## The problem

Release 0.6.0 followed each read from Ceph with two more, to [notice a rollback](bugs/ceph-rollback-gives-old-data.md). All nodes sent those to the same two objects. And each sector that a commit placed was a write of its own, at about 2 ms of the OSDs' time.

These are one task's requests before the change, from a trace of the handle. Four nodes ran 32 processes for 8 s, with cold caches and a library of 64 MiB, on a volume of 4G.

| Reads | At 15 tasks/s | Flat out | Writes | At 15 tasks/s | Flat out |
|---|---|---|---|---|---|
| Checks for a rollback | 27.6 | 36.8 | Journal records, and their copies | 8.7 | 6.8 |
| Data | 10.2 | 14.6 | Data | 4.8 | 8.7 |
| Nodes of trees | 2.3 | 2.5 | Inodes, group headers and nodes of trees, in place | 4.0 | 3.8 |
| Other metadata | 0.6 | 0.5 | Their witnesses | 2.1 | 2.0 |
| The ledger and notices | 0.8 | 0.7 | Renewals, and journals' headers | 1.0 | 1.0 |

## The check

| Option | Verdict |
|---|---|
| Check only at renewals | It is the bug |
| Hear of a rollback from Ceph | As far as we know librbd, it tells the image's users only afterwards. Not tried |
| Check only while the image has a snapshot | A farm with backups always has one. Not built |
| One check for all reads in flight | A node has few at once, and each would wait for up to two checks. Not built |
| An object's version, with each read | Each write changes it, so frames and logs would still be checked. Not built |
| **An object's time of modification, with each read** | Chosen |

A rollback sets that time, and a write that is dated zero keeps it. librbd cannot date a write, so the handle now goes to the objects itself (`ceph::objects`). The time is then a *stamp*, which only other programs change.
A node skips the check for a read whose stamp it had read before a check that passed (`cluster::member::hindsight`). Any other read is checked as before.

| What could hide a rollback | Why it does not |
|---|---|
| Another node writes to the object afterwards | Its write keeps the time. One of release 0.6.0 sets a new time |
| The rollback deletes the object, and a write makes it again | A write asks that its object exists. If not, it is sent again with a random old time |
| The rollback sets the time that the object had already | Only such a random time is a stamp. At first any time over 30 s old was, and [a slow clock defeated that](bugs/ceph-slow-clock-hides-rollback.md) |
| All OSDs are started again from old disks, stamps and all | Stamps count only for 1 s after the start of a check that passed, and each renewal makes one. This is by reasoning, and has only a unit test |

The handle must now tell Ceph the image's snapshots with each write. librbd calls it back before it answers a notice of one, and until the list has been read again, requests go through librbd.
So do all of a clone, or of an image with another layout, and reads that span two objects. A librados that ignored a write's date would make objects that are being written as dear to read as before, and no less safe.

## The writes

`Disk::submit_together` lets a handle join the writes of one step of a commit. Those to one object become one operation. A group's header, its inodes and their witnesses mostly share an object.
A full pool refuses such an operation whole, so its writes are then sent one by one.

The two halves of a journal share an object only on a small volume. Dropping the second half on Ceph would save a write for each commit, but breaks the promise that one damaged copy of a record loses nothing. So it stays.

## What it gained

The same load, flat out, on fresh volumes of 1T with three OSDs. All shared four cores of a machine whose load was 130 to 300, and ran in turn. The counts are the OSDs' own. **Release 0.5.0 was a release build, and the other two were quick builds**, which favours it.

| Each run | Tasks/s | A task's reads | Its writes | Its time at the OSDs, ms |
|---|---|---|---|---|
| Before, at a07bee88 | 26, 28 | 28, 29 | 17.8, 18.4 | 49, 48 |
| After | 38, 39, 25 | 9.7, 9.4, 12.0 | 10.2, 10.9, 13.4 | 31, 32, 40 |
| Release 0.5.0 | 54, 59, 55 | 10.1, 9.5, 9.8 | 11.1, 11.2, 10.4 | 29, 26, 26 |
| CephFS, by `ceph-fuse` | 34, 20, 28 | 6.6, 7.2, 6.6 | 11.2, 11.1, 11.1 | 34, 35, 34 |

CephFS gave 99 to 157 wrong answers or errors in each run, before its check was cut short. The others gave none.

**The aims were missed:** 8 reads, 8 writes, and four times the rate of 0.5.0. The counts are back at that release's, and the rate is about two thirds of it. How much of that gap is the build's was not measured.
Four times its rate would leave a task 18 ms of the four cores, which is less than its writes alone cost the OSDs. So it needs far fewer commits.

The second row also has other changes, among them fewer commits for appends. Without that one, and before long writes and discards kept their stamps, one run on 4G at 15 tasks/s went from 44 reads and 21.5 writes to 22.8 and 12.2.
On 1T, where a journal's halves lie apart, it made 21.7 and 15.2. Stamps change only the reads, and joining only the writes.

## Wrong guesses

- **That the old test still guarded the check.** With a stamp that never changes, `ceph-rollback-gives-old-data` passed. So did a first form of a quicker script, twice, until its two blocks had the same checksum: since that bug, checksums of data stop such a read too.
  [`ceph-quick-rollback-gives-old-data`](../tests/bugs/wrong/ceph-quick-rollback-gives-old-data.py) shows the stale read with that build.
- **That long writes and discards could stay with librbd.** Each costs its objects their stamps for 30 s, and the first form still made 22 to 33 reads a task.
- **That the checks were most of the cost.** They were most of the requests, but the OSDs' time goes to writes.

## An independent test

A model that wrote none of this read it, and found [one stale read](bugs/ceph-slow-clock-hides-rollback.md).

It also raced snapshots against four writers that synced each file: two busy, one slow and one mostly idle. One was paused for 2.5 s during a snapshot, and later until it was fenced.
Meanwhile the volume grew, a snapshot was deleted, and Ceph's own commands took one and moved another to the trash under a clone. Each snapshot was sent on by `rbd export-diff`.

| The image | Runs |
|---|---|
| As `format` makes it | One before that fix, and one after |
| A clone, flattened in the middle of the run | One before |
| Objects of 1 MiB | One before |
| Objects of 8 MiB, in two stripes of 4 MiB | One before |

In each, every snapshot still had its first checksum at the end, equalled its backup, and was clean by `fsck`. Each writer's last ten synced files were right on another node.

The order of a commit was only read: just the writes of one step are joined, and the next step waits for them all. Full pools and fencing had only their existing tests. No setting names a namespace, so none was tried.
