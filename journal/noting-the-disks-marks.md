+++
topic = "fencing"
about = "what masters keep on their own disks, and why a sync on the block store waits for it"
+++

# Noting the disk's marks

## The problem

Once every process had died, only etcd knew how new the disk must be, and it hears of that every 5 s. So [a replica](bugs/recent-replica-of-disk-believed.md), [a copy](bugs/copy-over-the-folder-believed.md) or [a device](bugs/device-goes-back-unnoticed.md) that lagged by less was believed.
Nothing at all knew how new etcd must be [until a node had mounted](bugs/idle-raise-is-forgotten.md). Earlier entries took etcd for the only other durable place, and overlooked that the masters' machines have disks.

If the disk and every other durable record go back together and every process dies, that is a power cut at the earlier moment, bit for bit. So either each sync waits for a second place, or some rollback passes.
ext4, XFS and btrfs all believed a disk that went back while unmounted (one run each).

## What release 0.7.0 built

Each master keeps a file of two pages, which it writes in turn, at most every 250 ms and only if something has changed (`cluster::master::{notes, notebook}`). It holds the protocol's level, the era, and the disk's latest *marks*.

| Disk | Its marks | A master hears of one |
|---|---|---|
| The block store | Its runs, and how far each came | With each pulse and each message about a lock, as before |
| A device, or Ceph | The last renewals of eight members | Once the member has read it back, which it did already |

A master gives a node its marks before the first echo, and a node joins only after the echoes. So nothing is added to a task's path: no read, write or message. A node on a device sends each master two more messages a second, and reads up to eight sectors for each master as it connects.

On a device a sync is followed by a renewal within 0.5 s, that is read back 0.5 s later, and it is noted within 0.25 s. The manual says 1.5 s, and `sim/scripts/going_back` holds it to that.
Etcd's 5 s remain for a copy from before the store's last start, since a run that a store does not know [may be a copy's](bugs/old-copy-displaces-right-disk.md), and for a device from before the noted members joined.
[An independent attack](attacking-notes-and-splices.md) later found that neither bound holds while the masters are away, and that the notes can refuse a store whose log was cut short on purpose.

**The right disk is never refused for what has become of the notes.** A note says only what was durable, so an old one asks for less, and a blank or torn one for nothing.
On a device only an earlier renewal of the same member is proof, so a rotten sector is none. Marks count only in their era, so emptying etcd still goes back on purpose, with no new step. The file names its cluster, so a restored snapshot's new cluster ignores it.

## The two forms

The other form has each commit wait until most masters have noted it. It was to win if it cost the main job under 5%, and no sync failed for lack of a master.

**A prototype was exact, and dear.** On a device it wrote a counter into two sectors in turn, read back the commit and the mark before, and checked every known mark after each read. It waited for every master.
A model of every interleaving of four commits, two rollbacks and a crash found that rule right in all 12,949 states, and wrong without any one of its parts. In a release build, a task's processor time rose from 6.8 to 9.0 ms on the store and from 7.2 to 9.6 ms on a device, where reads rose from 21 to 61.

**So the cheapest form was built** (2d4345a9, reverted by 45ef3d8b). It sends one note for each batch of commits, to only two masters of three. One write of a master covers all who asked meanwhile. The record is the mark, so the disk gets nothing more.
Nothing checks those marks on a device, and nothing is read back, so its cost is a lower bound.

These are for one task of `yardstick render`, at 100 a second from four nodes on four cores, in the quick build. The disk and the notes were in memory, so a real master's sync comes on top. The two ran in turn, three times, for 10 s.

| On the store | In the background | Waiting | Medians |
|---|---|---|---|
| The daemons' processor time, ms | 13.7, 15.0, 14.7 | 16.1, 17.4, 18.6 | +18% |
| Their switches | 170, 180, 174 | 256, 258, 258 | +48% |
| Packets | 87, 91, 88 | 121, 123, 123 | +39% |
| p50, ms | 27, 36, 28 | 40, 52, 55 | +86% |

The machine was heavily loaded, so the counts say more than the times. On a device, with one master, that load swamped the comparison: four runs of the six fell behind the rate.
Processor time was 25.0, 22.1 and 19.5 ms in the background, and 18.9, 28.6 and 15.1 ms waiting, which shows nothing. Packets were 69, 57 and 58, against 66, 85 and 65.

**With every master killed, the waiting form's `fsync` gave `EIO` after 25 s.** The other's returned at once. No form that waits can avoid that: a sync that gave up waiting and succeeded would be the background form again.
So it lost on both counts, and release 0.7.0 kept the window. [That was a mistake](#syncs-that-wait): a cost is no reason to lose confirmed data.

## Wrong guesses

- **That a renewal could be noted as soon as it is written.** A node whose last renewal a replica has goes on renewing there until another node condemns it. Such a mark would have the right disk refused when it came back. So a mark is told only after the next check, which also reads the verdict. This was reasoned, and costs 0.5 s of the window.
- **That a joining node hears most masters anyway.** It hears most of those that *serve*. In the simulator the first master to start took all 64 shards within 10 ms, and with an empty folder it let a node onto the old copy (seed 4).
  Now a node that finds only dead members waits for every master in the view, for the 3 s that it already gave to serving ones. It cannot wait longer, since one master is promised to be enough. Members therefore check the marks of any master that comes later, and end then.
- The simulator once refused a right disk. Its disk drops a fenced key's unflushed writes, which a device opened with `O_DSYNC` cannot. It now has a device's mode.

## What release 0.7.0 could not delete

The waiting form would have replaced the store's `provenance`. The notes do not: [`recent-copy-of-disk-believed`](bugs/recent-copy-of-disk-believed.md) puts back a copy that is inside their window. So it stays, and with it [two](bugs/moved-store-keeps-nodes-waiting.md) [faults](bugs/waiting-node-refuses-right-disk.md) of its own.
The check of renewals stays too. It is what running nodes have, and it now supplies a device's marks.

## Syncs that wait

From level 17 a sync on the block store ends by having the store's position recorded elsewhere (`cluster::member::notaries`). The store's log is one line, so a note of a position covers every node's commits up to it.

| Rule | Why |
|---|---|
| Only `fsync`, `msync`, `syncfs`, `O_DSYNC` and [a gateway's changes](bugs/old-copy-lacks-what-gateway-confirmed.md) wait, after their commit | A task has two syncs, and five commits. With no master, commits, closes and a stop go on |
| A majority of the configured masters must note it. No more are asked, unless one is 100 ms late, which is then asked last | One bad or frozen master costs each node one wait |
| A node has one round under way, and a master one write. A master that has noted a later position writes nothing | Notes batch under load, and there is at most one write for each batch of the log |
| If too few can, the node raises the ledger's serial, and waits until the view has it | Every joiner checks that serial already. So one master and etcd are enough, with no new record |
| Nobody joins on a run of the store in which no member has worked, until it has heard a majority | Any two majorities meet. The masters that count never change, so there is no handing over |
| Nor does anybody replay a member whose last renewal names an earlier run. A master with no notes counts only if all are heard | [Survivors check only their own syncs](bugs/lone-master-misses-old-copy.md) |
| A joiner has the store account for each master's note | [Hearsay reaches back four runs](bugs/restarted-store-outruns-notes.md), and condemns no copy from before the last start |
| A node asks for no note of a new run until it has heard those masters since | A note of an old copy would have the right disk refused |
| A node gives each master that it connects to its last note | A master that was replaced has none |

A sync whose last commit may be another node's, as on a hot file, first asks the store how far it has come. A `syncfs` on a mount that has changed nothing waits for nobody.

### The options

| Form | For a task | |
|---|---|---|
| Each commit waits (2d4345a9) | 88 packets became 123, and the median rose by 86% | Above |
| Each commit that a sync needs waits, at a set of masters that the view names | 60 packets became 84, with 12 flushes, and the median doubled | Its commits were lost. Attacks found that a stop with no master dropped changes, that one bad disk stopped the farm, that a start needed the last master, and that new masters lacked the last note |
| The store has each batch noted, beside its receipt | Not built | It would hide the note's time. But a batch that a sync needs cannot be told from one that none does, and a task has five commits to its two syncs. The store would need the view and the masters, and to tell nodes of notes apart from its replies, or no commit could go on without masters |
| Each sync waits | 81 packets became 92, with 3.7 more flushes at the masters | Kept |

### What it costs

A second model measured this, for one task of `yardstick render` at 50 a second from four nodes on four cores. Release 0.7.0 and e1e719fb ran in turn, three times, for 10 s. The later one has that day's other fixes too.

| For a task | 0.7.0 | Syncs that wait | Medians |
|---|---|---|---|
| Packets, with the heartbeats and the final check | 81.2, 81.7, 80.8 | 90.9, 93.0, 93.0 | +15% |
| Flushes of the masters' notes, all three together | 0.29, 0.29, 0.28 | 4.02, 4.03, 4.00 | +3.7 |
| Durable writes of the store's log | 17.2, 16.4, 16.8 | 16.3, 16.7, 16.5 | The same |
| p50, ms | 14.5, 12.9, 13.2 | 18.3, 14.9, 17.8 | +34% |

That is two syncs at two masters each, so at this rate no notes are shared. A compiler ran on the same cores, so the times say little.

The note follows the commit, so each sync is longer by a round trip to a master and one flush of its disk. The notes were in memory here, and the peak was not run.
With no master a sync fails after 25 s. With one of three it takes a write of the ledger and of etcd, and each such round is a new view. A start after a crash of everything takes two of three.

### A second model's attack

| It tried | Outcome |
|---|---|
| 36 pairs of a change and a way to confirm it, hot logs among them, with the masters frozen | Each sync waited. A punch through `O_SYNC` does not |
| Three nodes that sync in seven ways, with none, one or two masters dead. Then a crash of everything, a copy from at most 30 ms before, and any two masters | In ten runs of twelve the copy was refused, and the right store was then taken with every sync. In two, each with two masters dead beforehand, no node had mounted after 90 s. That fits [an open bug](bugs/lone-master-never-ends-bridge.md), but their logs were not kept |
| An upgrade from 0.7.0 under load, in two random orders, and then the same crash | No error, and the same |
| A change by NFS | [Lost](bugs/old-copy-lacks-what-gateway-confirmed.md), and fixed |
| A stop with no master | Nothing was lost, but [the node could not leave](bugs/node-cannot-leave-without-masters.md). Fixed |
| A copy of an idle store that lacks no sync, but 7 s of renewals | Refused, though the manual said that it is taken. It has gone back, so the manual was put right |

It only read the changes to Ceph, `adopt`, `grow`, `revoke` and `certify`, and found nothing.

### What is left

[Devices and Ceph](bugs/device-goes-back-while-masters-away.md). What was closed and never synced is still noted in the background.
`provenance` stays for farms below level 17, and for `snapshot adopt`.
