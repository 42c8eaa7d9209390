+++
topic = "fencing"
about = "what masters keep on their own disks, and why no sync waits for it"
+++

# Noting the disk's marks

## The problem

Once every process had died, only etcd knew how new the disk must be, and it hears of that every 5 s. So [a replica](bugs/recent-replica-of-disk-believed.md), [a copy](bugs/copy-over-the-folder-believed.md) or [a device](bugs/device-goes-back-unnoticed.md) that lagged by less was believed.
Nothing at all knew how new etcd must be [until a node had mounted](bugs/idle-raise-is-forgotten.md). Earlier entries took etcd for the only other durable place, and overlooked that the masters' machines have disks.

If the disk and every other durable record go back together and every process dies, that is a power cut at the earlier moment, bit for bit. So either each sync waits for a second place, or some rollback passes.
ext4, XFS and btrfs all believed a disk that went back while unmounted (one run each).

## What is built

Each master keeps a file of two pages, which it writes in turn, at most every 250 ms and only if something has changed (`cluster::master::{notes, notebook}`). It holds the protocol's level, the era, and the disk's latest *marks*.

| Disk | Its marks | A master hears of one |
|---|---|---|
| The block store | Its runs, and how far each came | With each pulse and each message about a lock, as before |
| A device, or Ceph | The last renewals of eight members | Once the member has read it back, which it did already |

A master gives a node its marks before the first echo, and a node joins only after the echoes. So nothing is added to a task's path: no read, write or message. A node on a device sends each master two more messages a second, and reads up to eight sectors for each master as it connects.

On a device a sync is followed by a renewal within 0.5 s, that is read back 0.5 s later, and it is noted within 0.25 s. The manual says 1.5 s, and `sim/scripts/going_back` holds it to that.
Etcd's 5 s remain for a copy from before the store's last start, since a run that a store does not know [may be a copy's](bugs/old-copy-displaces-right-disk.md), and for a device from before the noted members joined.

**The right disk is never refused for what has become of the notes.** A note says only what was durable, so an old one asks for less, and a blank or torn one for nothing.
On a device only an earlier renewal of the same member is proof, so a rotten sector is none. Marks count only in their era, so emptying etcd still goes back on purpose, with no new step. The file names its cluster, so a restored snapshot's new cluster ignores it.

## The two forms

A form in which each commit waits for the note is still to be measured against this one.

## Wrong guesses

- **That a renewal could be noted as soon as it is written.** A node whose last renewal a replica has goes on renewing there until another node condemns it. Such a mark would have the right disk refused when it came back. So a mark is told only after the next check, which also reads the verdict. This was reasoned, and costs 0.5 s of the window.
- **That a joining node hears most masters anyway.** It hears most of those that *serve*. In the simulator the first master to start took all 64 shards within 10 ms, and with an empty folder it let a node onto the old copy (seed 4).
  Now a node that finds only dead members waits for every master in the view, for the 3 s that it already gave to serving ones. It cannot wait longer, since one master is promised to be enough. Members therefore check the marks of any master that comes later, and end then.
- The simulator once refused a right disk. Its disk drops a fenced key's unflushed writes, which a device opened with `O_DSYNC` cannot. It now has a device's mode.

## What could not be deleted

The waiting form would have replaced the store's `provenance`. The notes do not: [`recent-copy-of-disk-believed`](bugs/recent-copy-of-disk-believed.md) puts back a copy that is inside their window. So it stays, and with it [two](bugs/moved-store-keeps-nodes-waiting.md) [faults](bugs/waiting-node-refuses-right-disk.md) of its own.
The check of renewals stays too. It is what running nodes have, and it now supplies a device's marks.
