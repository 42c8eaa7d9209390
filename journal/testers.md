+++
topic = "proof"
about = "what they found, and the leads that are left"
+++

# Independent testers

Four testers who had written none of the code had up to an hour each with 4bf0b25. They took the core, the clients, the operator's tools and [the promises](promise-checks.md).
Each read the code behind the promises, and showed every find on the real programs, with a control. After that, each batch of fixes went to a new tester, and so did each batch of fixes for what those found.
Every bug's own entry says who found it.

**The first four found 23 bugs that were not known, and all nine testers of fixes found more.** So there is no reason to think that the last one has been found.

- Reading found far more than load did. Only one of the 23 came from a record of faults under load, and directed scripts showed the rest.
- The operator's tools were the weakest part, with ten of the 23.
- Many fixes caused a new bug, and some of those lost data. The worst were the fixes that infer something: [who has lost a lock](bugs/fenced-sqlite-spoils-journal.md), [that a sector is bad](bugs/unreadable-sector-stops-farm.md),
  [that a group was abandoned](bugs/regrown-volume-revives-groups.md), and [where a program's position is](bugs/failed-unlock-keeps-lock.md). [One fix was taken out again](bugs/fewer-slots-make-disk-look-old.md).

## What the fixes cost

The two builds took turns three times, with 96 nodes on 32 cores and the loads of [performance.md](../docs/performance.md). No run had a wrong answer, an error or a hang. All the ranges overlap.

| | 4bf0b25 | 05f5c93 | Ratio of the medians |
|---|---|---|---|
| The peak: tasks/s | 625, 1,024, 934 | 908, 889, 893 | 0.96 |
| `render`: tasks/s | 925, 994, 1,037 | 1,008, 974, 1,125 | 1.01 |
| `hotdir`: creates/s | 10,773, 14,198, 13,762 | 13,804, 14,116, 11,843 | 1.00 |
| `append`: lines/s | 6,261, 7,108, 6,946 | 6,813, 6,388, 5,798 | 0.92 |

## Snapshots, access lists and certificates

These ran on a crowded machine, with b5df9ad1. The loop devices had 2de7abcd. No confirmed data was lost, and each `fsck` was clean.

| Load | Faults | Result |
|---|---|---|
| Three nodes change lists, test them as a barred user, and publish in a hot directory, half by `O_TMPFILE` | Three each of `fence`, a pause of 10 s, and kills of a node, a master and the store | 17,707 synced files had their bytes and inherited lists. 156,702 readings of lists were right, as was each verdict that overlapped no change. One of 22,129 handles gave [`EIO` for `ESTALE`](bugs/lost-files-handle-gives-eio.md) |
| Snapshots of the store, beside synced links, appends and overwrites | Kills of nodes, a master and the store | Every confirmed snapshot had all that was synced. So did the restored store. Both backups by `rsync` had their lists |
| The same on Ceph | Kills of an OSD, a monitor, a master and a node | The same. The image was restored from two full backups, one over the other |
| The same on loop devices | Kills of nodes | Every confirmed snapshot was right. A copy by `dd` was adopted beside its running original, and no power was cut |
| Synced writes on a node with a node's certificate | Each master killed and paused, all killed, etcd killed and emptied, and `revoke` with a master down | All 3,223 files were right, and those failures gave no error. The revoked node confirmed no more writes, and read no old bytes |

Two known ways past a list got tests: [its removal](bugs/list-removal-lets-barred-user-in.md), and [NFS-Ganesha](bugs/ganesha-ignores-lists.md).
Not tried: btrfs, a real array, a full disk under snapshots, cut links, gateways during a fault, and old kernels.

## The hot path of 0.4.0

A tester who had written none of it read the changes, and aimed a load at each. The loads ran on 2 to 14 real mounts at 0676d837, 241c3143 and e003320e, and checked their answers against a model outside the volume.
Nodes were killed, paused, fenced and cut off, and masters and the store were killed, the store losing its unflushed writes. **No confirmed data was lost, no read was old, and every `fsck` was clean.**
The scripts were not kept, and were not tried against planted bugs.

| Aimed at | Load | Steps | Faults |
|---|---|---|---|
| Spares and tips | Publishes, deletions, links and exchanges in a hot directory, while other nodes look the same names up | 226,000 | 27 |
| Appends | One log, with syncs, and the position after a lone append | 139,000 | 17 |
| Locks taken ahead | `chmod -R` and `rm -r` over files that other nodes are writing | 132 sweeps | 15 |
| The shared cache | Files that are overwritten, cut, punched and replaced, with the store 6 ms away. Peers served 29,000 reads | 33,000 | 25 |
| A stream's second connection | Files of 160 MiB. Some faults dropped the packets of one of a streaming node's connections | 485 passes | 26 |
| Whole blocks in the journal | A crash after 3,000 to 16,000 synced changes of inodes. The journal's fill was not measured | 9 rounds | 9 |
| Linux 6.1 and 6.12 | Stores, writes and reads that share pages | 4,900 and 1,300 | 0 |

- The one new bug was [a long write that is cut short](bugs/old-kernels-long-write-is-cut.md) on 6.1.
- Five syncs gave `EIO` on nodes that had just been killed or fenced, which fits the report of lost changes. After the first four, the check of names allowed one for each thread and crash.
- Of 1,075 new seeds of all 19 subjects at e003320e, one failed, by [a missed page](bugs/old-kernels-miss-a-page.md).
- Once a guest on 6.1 did not end after its script had forced the mounts off and killed everything. Three more runs ended, and it was not traced.
- Not tried: an unreadable block at replay, streams on a narrow link, and faults on real old kernels.

## Leads that nobody has followed

These come from reading, unless it says otherwise. None has been shown to be a bug.

| Part | Lead |
|---|---|
| Inodes | A rotten node in a slot's tree may fail all of that node's deletions |
| Membership | More than 256 changes of the view during an outage of the store may look like a fork, and fence every node |
| Fence agents | In a new era, machines are still told apart by name alone. A joiner that reads an old view may miss its predecessor. Emptying etcd may power off a machine that takes over 15 s to join |
| SAN | A read that always fails is tried for ever, and enough of them would take every worker, and the lease. The tools' keys have not been tried on real reservations |
| etcd | A surviving member that rejoins two emptied ones diverged from them in three of six runs. The runbook now says to empty all |
| `fsck` | A repair after a crash was seen to put a deleted file in `lost+found`. A repair still waits for a busy device |
| `grow` | Past 512 TiB it was seen to give only `error 5` |
| Crashes | A second crash just as the successor mounts, or a clean restart of that, may forget an unreported loss. An `O_TRUNC` that finds its file may mark only the directory |
| Lost locks | Broken handles that are passed over sockets, and loop devices on the volume, were not tried |
| Names | Calls in a removed directory were each seen once to give `EACCES`, `EPERM` or `EINVAL` in place of `ENOENT`. `/proc/self/fd` says "(deleted)" after another node's rename |
| Data | An append of under 1 MiB that spans over 256 pages may be cut short. Retained pages may exhaust a small control group. `sendfile` by a 32-bit program may give `EAGAIN` |
| The block store | If the read that looks for the log's parity fails, a rotten last batch passes for a torn one, and nothing is logged. While an old folder gets its sums, a stripe that failed once gets no patience if it fails again in the same row. Discards that wait for a checkpoint may delay their sender's fencing |
| Zeroing | The step that extends the file is not tried again after an outage or a lack of space, as the clearing is. So the call may fail with its range already cleared |
| Kills | A handle stays marked as a waiter's after its node has rejoined, so a later fencing may kill an orphan that only reads through it. Of two waiters on one handle, the first to end clears the mark |
| Programs | A fill of a condemned program's file waits for a whole pass over the handles that are out of reach. Another file that stays out of reach may so make a read of this one fail |
| Unmounting | A node from before the mark had a second name has none, so a newer `umount` of its read-only mount may report a loss that never was |

Four leads have since been followed, and each was real: [the vacant slot](bugs/vacant-slot-replays-freed-inode.md), [the freed leaf](bugs/freed-leaf-escapes-wait.md),
[the dying inode](bugs/hot-open-of-dying-inode.md) and [the leftover store](bugs/fsck-checks-leftover-store.md).

## A short reading of 0.5.0

Most changes from 3afcd8d6 to f5e8b610 were read: the protocol's levels in `net` and the master, ousting a host, punches and zeroing, freed files' handles, the detached `syncfs`, and the probe for refused entries.
The member's storeys and the commands were not. Nothing was found. Each of these ran once on f5e8b610, on two cores:

| Load | Result |
|---|---|
| Five nodes append to one file and race for names in one directory, with syncs. The store is paused for 8 s, a node for 5 s, and a master is killed | A sixth node finds each of 10,925 confirmed appends once, and each of 2,188 names with its winner. No call failed |
| One node truncates and regrows a file, while another punches, zeroes and reads it | None of 30,695 reads had a false zero. Of 1,037 zeroings that may extend, 59 gave the documented `EBUSY`. None of 2,055 calls with `KEEP_SIZE` failed |
| 100 files are opened by handle, before and after another node replaces them | The right bytes, and then `ESTALE` |

Mixed releases and old kernels were not run.

## Testers of 0.5.0, and of the first fixes for 0.6.0

Each tester was a model that had not written the code, and worked for under an hour. Each find has its own file. [The recorder's runs](promise-checks.md#release-050-with-a-fence-agent) are told apart.

| Part | Finds | What held |
|---|---|---|
| The core and the gateways | 7. The worst is [a ring's read that overwrites a file](bugs/ring-read-overwrites-mapped-file.md) | About 100,000 calls on contents through 152 rounds of kills and fencings, and a full volume. 24 seeds under a cgroup's reclaim. SMB's locks across two gateways. The checker was not tried on planted bugs |
| The operator's tools and the servers | 7. The worst is [a rotten directory that lists as empty](bugs/rotten-inode-looks-deleted.md) | 106 forced shutdowns of the store's host. 12,732 appends through faults of three members of etcd. 46 killed repairs. Rot in 28 kinds of block |
| The recorder, with a fence agent and on devices | 7. The worst is [a holder that outlives a detached node](bugs/holder-outlives-detached-node.md) | 82 runs with 329 faults |
| The fixes up to b38a0147 | 5, of which a fix had caused [one](bugs/certify-signs-stand-in-address.md) | An upgrade from 0.5.0 under load, with rollbacks and failing agents: 17,168 confirmed calls. Eleven kinds of change by NFS through a fencing. Snapshots on Ceph. Two backups with lists |
| The fixes of losses, lost locks and hot inodes | 7, of which a fix had caused [one](bugs/late-locker-is-killed-for-old-crash.md) | 12 kinds of change with 6 kinds of collector. 28 of 29 kinds of holder and bystander. 1,286 commits of LMDB through 14 faults. 140 long allocations |
| The wait for proof | 3, of which the fix had caused two, both stuck locks | An upgrade from 0.5.0 under load, and its clean and crashed folders. 28 faults with no stale mapping |
| Punches, pins and a holder's children | 4, of which fixes had caused two. [One lost data](bugs/polling-ring-loses-pinned-store.md) | Mappers' calls during 304 punches. Failed writes in the store. 24 cases of a failing holder's child |

These leads were not followed.

| Part | Lead |
|---|---|
| Proof | With no agent, a node that loses only the disk keeps its locks. A turn that is handed back does not prefer the victim's own machine. A machine that boots with another address gives no proof. No farm with an agent, a SAN or Ceph was tried with the wait for proof |
| Not attacked | The fixes of rot, repair and `adopt`. The fencing of a node that lacks one OSD. Leaves without etcd. A full `/run`. The gateways' newer servers |
| Claims | `has_room` grants up to 65,536 claims while 32 blocks are free. Many nodes on a small volume might outgrow the reserve |
| Not run | Loop images on the volume. A writer's crash with files that have zones. Devices that stall. The sweep passing on in a new era. etcd losing its data during an upgrade |
| Unmounting | By reading, `umount` exits with 0 even if the node gave up while leaving |
| Fencing | An agent that hangs on one member keeps its turn for two minutes. On a device, no trace has the `fence` events of docs/trace.md |
| Repair | After an interrupted repair, the next may think that it has every name, and free an unsure inode that the first would have kept |
| The store | Rot in the log's checkpoint stops it, and `skip-damaged-log` does not help. Rewriting only a file's rotten sector gave `EIO`. Each was seen once |
| Backups | `rsync --link-dest` may keep two names linked after they were parted |
