# Checks of the numbered promises

An outside recorder checks [the numbered promises](../docs/numbered-promises.md). It was written without sight of the code, and is not part of this project.
Each run starts a cluster of 3 to 9 nodes, loads it for 25 s while parts of it fail, and judges what every client sent and got back. It can judge 67 of the 148 promises.
Known bugs are not excused. *Kept* means only that these runs did not show otherwise, and the [known issues](../README.md#known-issues) break several promises that are kept here.

| Commit | Runs | Clean | Faults | Calls | Broken | Kept | Not checked |
|---|---|---|---|---|---|---|---|
| 5eb8357 | 418 | 239 | 1,660 | 50 million | 16 | 51 | 81 |
| a180fcd | 84 | 67 | 300 | 9.0 million | 27 | 40 | 81 |
| 7b25525 | 114 | 71 | 444 | 12.0 million | 13 | 53 | 82 |
| d1a19aa | 40 | 25 | 144 | 3.5 million | 12 | 50 | 86 |
| deb9a2b | 21 | 6 | 79 | 1.5 million | 3 | 58 | 87 |
| e137ff3 | 12 | 7 | 42 | 0.8 million | 7 | 50 | 91 |
| 591b74a | 113 | 60 | 422 | 12.2 million | 18 | 48 | 82 |
| b241d8f | 58 | 24 | 204 | 5.1 million | 7 | 59 | 82 |
| 73c1b25 | 22 | 18 | 74 | 1.5 million | 3 | 62 | 83 |
| 9349bc0 | 51 | 37 | 197 | 5.0 million | 9 | 57 | 82 |
| b8222f7 | 63 | 55 | 187 | 6.0 million | 18 | 47 | 83 |
| c03de01 | 88 | 70 | 309 | 7.7 million | 17 | 50 | 81 |

The rows do not compare directly, since they have different shares of runs that were aimed at one kind of call or fault.

## At c03de01

This is the code after the last fix. Fifty-eight runs drew everything from a fresh seed, and 46 of those were clean. Thirty more fresh seeds were aimed at paused daemons, pinned pages, programs, names, full stores and leaving nodes, and 24 were clean.
Two ran at once, on four cores of a busy machine, for 34 minutes, with a release build. For about five of those minutes a third cluster shared the cores.
The longest call took 3.0 s with no fault, 6.1 s on a bystander of one fault, and 28.3 s in all. None of the 138,583 histories was too tangled to decide.

The violations of every run were read, up to three of each kind, and all belong to six open bugs. Two of those proved worse than had been written:
a late store [can be mixed with a later write that was synced](late-store-mixes-with-write.md), and a refused `exec` [can refuse an open for writing](refused-writer-refuses-exec.md). Earlier code shows both.

| Bug | Runs | The evidence | A seed |
|---|---|---|---|
| [A store to a pinned page is merged late](late-store-is-merged-late.md) | 4 | In three, a read that came within 50 ms after such a store missed it. In one, the store replaced a later one | 78254551 |
| [A late store that is overwritten gives `EIO`](overwritten-late-store-gives-eio.md) | 5 | Each node whose error was read had logged such a store | 78254553 |
| [A frozen machine shows old pages](frozen-machine-stale-mapping.md) | 3 | `sendfile` or a load, within about 10 ms of waking | 99392905 |
| [A lock on a directory](directory-lock-two-holders.md) | 6 | The holders were on different nodes | 78254556 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | 4 | Each refusal overlapped a call of the other kind that was refused too | 96571474 |
| [`FIONREAD` during a truncate](fionread-beside-truncate.md) | 1 | One node gave the old size 1 ms after another had given the new | 78254554 |

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.
The recorder allows two errors that Linux would not give. Four writes through an `io_uring` [gave `EAGAIN`](racing-ring-write-is-in-doubt.md), which breaks P60.
And two opens gave `ETXTBSY` just after a program had ended on a node that was being fenced, and so could not give up its claim.

### The promises that were broken

| Promise | Broken in | Of the runs that exercised it | By |
|---|---|---|---|
| P2, synced data survives | 4 | 45 | [The late store](late-store-is-merged-late.md) |
| P3, no read is stale | 7 | 59 | The late store in 4, and [the frozen machine](frozen-machine-stale-mapping.md) in 3 |
| P6, no stale data on a cut-off node | 4 | 27 | The frozen machine in 3, and the late store in 1\* |
| P14, no early `EIO` | 5 | 82 | [The overwritten late store](overwritten-late-store-gives-eio.md) |
| P16, late writes never land | 1 | 24 | The late store\* |
| P19, like one Linux machine | 4 | 88 | The overwritten late store in all, and [`FIONREAD`](fionread-beside-truncate.md) in 1 of them |
| P25, mappings are coherent | 3 | 50 | The late store |
| P30, file locks | 6 | 56 | [The lock on a directory](directory-lock-two-holders.md) |
| P34, `ETXTBSY` | 4 | 16 | [The refused writer](refused-writer-refuses-exec.md) |
| P37, only answers that Linux could give | 5 | 88 | The refused writer in 4, and `FIONREAD` in 1 |
| P38, what `fsync` covers | 1 | 42 | The late store\* |
| P40, what `syncfs` covers | 1 | 40 | The late store\* |
| P41, only five seconds are lost | 1 | 46 | The late store\* |
| P42, what was seen is not undone | 1 | 46 | The late store\* |
| P45, a node without a lease | 1 | 32 | The late store\* |
| P48, a loss is reported | 1 | 32 | The late store\* |
| P112, unmounting | 1 | 11 | The overwritten late store, on other nodes while one was leaving |

\* These are all one late store, with the seed 28906420. It was missed after a fault, so the recorder counts it against every promise about a loss. The store was not lost: three nodes read it within 0.6 s.

- **Kept, 50:** P1, P4, P5, P13, P17, P20 to P24, P26 to P29, P32, P33, P35, P39, P43, P44, P46, P47, P49 to P53, P55, P59, P62 to P64, P70, P73, P74, P76, P78 to P82, P84 to P89, P104, P115 and P121.
  P85 and P86 were exercised by only one run each, and P50, P82, P104 and P115 by three or four.
- **Not exercised:** none.
- **Not checked by the recorder, 81:** P7 to P12, P15, P18, P31, P36, P54, P56 to P58, P60, P61, P65 to P69, P71, P72, P75, P77, P83, P90 to P103, P105 to P111, P113, P114, P116 to P120, and P122 to P148.
  Open bugs and the missed targets for speed break some of these too.

### Kept here, but broken by an open bug

This table comes from reading the open bugs against the promises and their exceptions. It does not name every bug that breaks each.

| Promise | Open bugs |
|---|---|
| P4, 30 s for a lock request | [A frozen daemon before Linux 6.9](old-kernels-frozen-call.md) |
| P13, 30 s for every call | The same, [a queue behind another user](long-queue-outlasts-deadline.md), and [a node whose three processes are killed](killed-node-leaves-unkillable-programs.md) |
| P17, one failure costs 10 s | [Longer waits](failure-costs-over-ten-seconds.md) |
| P20, changes are seen everywhere | [An old end behind a locked page](locked-page-keeps-old-end.md), [a killed node's mappings](killed-node-stale-mapping.md), and [zeros in place of an append](unknown-reader-sees-zeros.md) |
| P21, renames are atomic | [A false `EEXIST`](returning-name-gives-eexist.md), and [a false `EINVAL`](cached-source-gives-einval.md) |
| P27, deleted files stay usable | [`ESTALE` for a removed inode](removed-inode-gives-estale.md) |
| P29 and P62, `getcwd` | [On a fenced node](getcwd-on-fenced-node.md), [after a rename](getcwd-lags-behind-rename.md), and [beside moves](getcwd-fails-beside-moves.md) |
| P35, permissions | [Both owners are refused](chown-refuses-both-owners.md) |
| P43, no other file's bytes | [An inode that goes back to an older copy](silent-damage-is-believed.md) |
| P49, a daemon dies | [Programs that cannot be killed](killed-node-leaves-unkillable-programs.md), and [old mappings](killed-node-stale-mapping.md) |
| P52, a full volume | [`EIO` in place of `ENOSPC`](full-volume-gives-eio.md) |
| P53, a full store | [Late nodes use up the reserve](many-late-nodes-eat-reserve.md) |
| P59, `SEEK_END` | [A hidden end is seen](hidden-end-is-seen.md) |
| P63, a frozen machine | [A large cache stays old for as long as its purge takes](frozen-machine-stale-mapping.md) |
| P64, a starved program | [It holds up other nodes](starved-caller-holds-up-other-nodes.md), and [their appends](starved-reader-holds-up-appends.md) |
| P73, no healthy node is fenced | [A page that stays locked](long-locked-page-fences-node.md), [a starved program](event-loop-waits-for-starved-program.md), and [many members that leave](overlapping-faults-fence-nodes.md) |
| P79, a bad link is one failure | [Links that are not graded](poor-links-are-not-graded.md) |
| P82, the disk is away | [An append gets `SIGXFSZ`](hidden-end-kills-appender.md) |
| P89, no daemon ends by itself | [One abort of the store, not traced](untraced-failures.md) |

Three more are not in that table only because their saved exceptions cover an open bug: P24 ([torn long appends](uncounted-append-is-torn.md)), P44 ([a failed append that shows late](failed-write-is-seen-late.md)),
and P84 ([a master's death without etcd](dead-master-stays-without-etcd.md)).

The record agrees with what the [README](../README.md#the-promises) says of its four promises. The first (P1) was kept in 52 runs with a trace of lock modes, and the fourth (P5) in 20. The second (P2 and P3) was broken
only in ways that it names. The third (P4 and P13) was kept in 82 runs, but has the exceptions above.

### Seeds that had shown bugs

These are not in the totals. A seed does not fix the scheduling, so a clean run says less than a bug's own script does.

| Seed | What it had shown | Now |
|---|---|---|
| 10759713 | [An old end on a paused node](stuck-purge-leaves-old-ends.md) | Clean |
| 56848333 | [`EIO` after 15 s](early-eio-in-outage.md#a-second-outage-soon-after-the-first) | Clean, and so were three more runs |
| 56848373 | [A full store that `status` missed](status-misses-full-store.md) | The load still fills the store's host, so the recorder still reports `ENOSPC`. This time the cluster recovered, and the read-backs and `fsck` were clean. The recorder does not judge that warning |

In the first run of 56848333, something took 34.6 s while a paused node could not be fenced, which the recorder excuses. A clean run's record is not kept, so the three more were made to find it.
One of them had a step of 35.9 s, and that was two calls: a page fault that failed after 25 s, and the read with which the recorder then tests its handle. That the first was the same is a guess.

## At b8222f7

Thirty-five runs drew everything from a fresh seed. Fourteen were aimed at files, punches and logs under fencings, crashes, absent masters and a full volume, eight at names, rights and locks, and six at a full store.
Two ran at once, on four cores, with a release build.
The longest call took 0.9 s with no fault, 7.7 s on a bystander of one fault, and 25.1 s in all. Four of 91,621 histories were too tangled to decide. Every violation was read, but for repeats of the lock on a directory.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [`sendfile` stops at an old end on a paused node](stuck-purge-leaves-old-ends.md) | P3, P20 | 1 | 10759713 |
| [A store to a pinned page is merged late](late-store-is-merged-late.md), and so outlives a truncate | P2, P3; and P6, P16, P38, P40 to P42, P45 and P48, since a fault had come before | 1 | 6575811 |
| [A late store that is overwritten gives `EIO`](overwritten-late-store-gives-eio.md) | P14; and P52, by the fault that happened to be under way | 1 | 6575811 |
| [A punch's edge is not zeroed at one instant](punch-edge-is-not-atomic.md) | P25, P37 | 2 | 10759726 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 4 | 10759714 |
| [A node whose three processes are killed cannot exit](killed-node-leaves-unkillable-programs.md) | P13, P49 | 1 | 10759735 |

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 9349bc0

Every run drew everything from a fresh seed, and no call was left out. Six ran at once on 16 cores, for six minutes, with a build of the dev profile. A build of the whole project shared the machine for the first minutes.
The longest call took 1.2 s with no fault, 5.6 s on a bystander of one fault, and 27.8 s in all. Every kind of violation was read. No run filled the store on purpose, so P53 was not checked.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **A new case:** [a paused node gives `EIO` after 15 s](early-eio-in-outage.md#a-second-outage-soon-after-the-first), just after another outage | P14 | 1 | 56848333 |
| **New:** [`status` says that all is well while the store counts as full](status-misses-full-store.md) | P37 and P81, as explained below | 1 | 56848373 |
| [A store to a pinned page is seen late](late-store-is-merged-late.md), though within 0.13 s | P3, P25 | 1 | 56848339 |
| [An old page 3 ms after a frozen machine wakes](frozen-machine-stale-mapping.md) | P3, P6 | 1 | 56848344 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 8 | 56848328 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 4 | 56848334 |
| [`FIONREAD` during a truncate](fionread-beside-truncate.md) | P19, P37 | 1 | 56848348 |

With the seed 56848373, the load itself filled the store's small host, up to the room that nodes keep for their journals. The recorder did not expect that, so it counted each `ENOSPC` as impossible, and the cluster as not recovered.
The errors are as [documented](../docs/block-store.md#when-its-own-disk-fills), but nothing told the operator their cause. That run is the only violation of P81, and it ended without its read-backs and `fsck`.

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 73c1b25

Every run drew everything from a fresh seed. Two ran at once, on four cores, with a build of the dev profile. The longest call took 3.0 s with no fault, 6.0 s on a bystander of one fault, and 25.7 s in all.
No violation showed a new bug. So few runs say little about the bugs that b241d8f showed once or twice.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 4 | 99367364 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 1 | 52889053 |

## At b241d8f

Forty-five runs drew everything from a fresh seed. Thirteen were aimed at fencings, crashes, absent masters and a full volume. Three ran at once, on eight cores, with a release build.
The longest call took 0.7 s with no fault, 7.6 s on a bystander of one fault, and 27.8 s in all.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [`FIONREAD` on two nodes disagrees during a write](fionread-beside-growth.md) | P19, P37 | 1 | 2715292 |
| [A store to a pinned page is seen late](late-store-is-merged-late.md) | P3, P25 | 1 | 2715305 |
| [A punch's edge is not zeroed at one instant](punch-edge-is-not-atomic.md) | P25, P37 | 1 | 2715283 |
| [A late store that is overwritten gives `EIO`](overwritten-late-store-gives-eio.md) | P14, P19 | 2 | 2715289 |
| [A write through an `io_uring` gives `EAGAIN`](ring-write-gives-eagain.md) | P37 | 29 | 2715277 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 11 | 2715267 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 4 | 2715284 |
| [`FIONREAD` during a truncate](fionread-beside-truncate.md) | P19, P37 | 1 | 2715303 |

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 591b74a

Every run drew everything from a fresh seed, and no call was left out. Eleven ran at once on 32 cores, for seven minutes, with a release build.
The longest call took 3.0 s with no fault, 6.1 s on a bystander of one fault, and 25.1 s in all. Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [a read gives `EIO` beside a `chown`](read-behind-chown-gives-eio.md) | P14, P46 | 1 | 54642626 |
| **New:** [`symlink` gives `ESTALE`](symlink-gives-estale.md) | P37 | 1 | 54642654 |
| [A store to a pinned page is seen late](late-store-is-merged-late.md) | P2, P3, P25; and P6, P16, P38, P40 to P42, P45 and P48, as explained below | 2 | 54642702 |
| [A late store that is overwritten gives `EIO`](overwritten-late-store-gives-eio.md) | P14; and P112, by the fault that happened to be under way | 1 | 54642698 |
| [A write through an `io_uring` gives `EAGAIN`](ring-write-gives-eagain.md) | P37; and P19 in one run | 46 | 54642611 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 16 | 54642609 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 3 | 54642632 |
| [`FIONREAD` gives zero](dead-mount-gives-false-fionread.md), on a live node that had no lease or had just rejoined | P19, P37 | 2 | 54642672 |
| [`FIONREAD` during a truncate](fionread-beside-truncate.md) | P19, P37 | 1 | 54642632 |

The recorder counts a stale read after a fault against every promise about a loss too. Neither late store was lost: each was read back within 35 ms of its call's return.
No run showed a wrong lock from `SEEK_END`, conflicting modes, a synced `write` lost, a call of over 30 s, a panic or an unclean `fsck`.

## At e137ff3

Every run drew everything from a fresh seed. Two ran at once, on four cores. No violation showed a new bug.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A late store that is overwritten](overwritten-late-store-gives-eio.md) was lost, and the `close` said so | P2, P3, P14, P25 | 1 | 28006242 |
| [A write through an `io_uring` gives `EAGAIN`](ring-write-gives-eagain.md) | P37 | 5 | 28006241 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 2 | 28006245 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 1 | 28006242 |

## At deb9a2b

Eleven runs drew everything from a fresh seed. Ten were aimed at appends, sizes, outages and a full volume, and left out locks on directories and `exec`. Two ran at once, on four cores, with a build of the dev profile.
The longest call took 1.0 s with no fault, 6.0 s on a bystander of one fault, and 25.0 s in all. Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A write through an `io_uring` gives `EAGAIN`](ring-write-gives-eagain.md). No run showed it before [the cure for a reused entry](reused-ring-entry-overwrites-append.md), and now it needs no fault | P37 | 13 | 18721911 |
| **New:** [`FIONREAD` on a dead mount](dead-mount-gives-false-fionread.md), which d1a19aa has too | P19, P37 | 2 | 18721912 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 3 | 18721921 |

## At d1a19aa

Twenty runs drew everything from a fresh seed. Twenty were aimed at the calls and faults behind known bugs, and left out the calls that show the four commonest. Two ran at once, on four cores.
The longest call took 0.8 s with no fault, 6.0 s on a bystander of one fault, and 27.3 s in all. Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [`mkdir` gives `ESTALE`](mkdir-gives-estale.md) | P37 | 1 | 81915829 |
| [A rename gives `ESTALE` as its node is fenced](fenced-rename-gives-estale.md) | P37 | 1 | 81915801 |
| [A late store that is overwritten gives `EIO`](overwritten-late-store-gives-eio.md) | P14; and P17, P49, P51 and P74, by the fault that happened to be under way | 2 | 81915821 |
| [Old data once a node's three processes are killed](killed-node-stale-mapping.md) | P3, P6, P20, P49 | 1 | 81915798 |
| [A lock from `SEEK_END`](lock-from-end-two-holders.md) | P30 | 7 | 81915814 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 4 | 81915819 |
| [`FIONREAD` gives an old size](fionread-gives-old-size.md) | P19, P37 | 4 | 81915815 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 1 | 81915826 |

None of these three checks showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 7b25525

Every run drew everything from a fresh seed, and no call was left out. Eleven ran at once on 32 cores, for seven minutes. No run filled the store, so P53 was not checked.
One of 176,656 histories was too tangled to decide. The longest call took 3.0 s with no fault, and 25.3 s in all. No violation showed a new bug.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A late store that is overwritten gives `EIO`](overwritten-late-store-gives-eio.md) | P14, P19, P52 | 3 | 17107051 |
| The same, where the pinned store was lost and the `close` said so | P2, P3, P25 | 1 of those | 17107078 |
| [Old data once a node's three processes are killed](killed-node-stale-mapping.md) | P3, P6, P49 | 1 | 17107161 |
| [Such a node cannot exit](killed-node-leaves-unkillable-programs.md) | P13, P49 | 1 | 17107152 |
| [An old end just after a frozen machine wakes](frozen-machine-stale-mapping.md) | P3, P6 | 2 | 17107082 |
| [A lock from `SEEK_END`](lock-from-end-two-holders.md) | P30 | 24 | 17107054 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 17 | 17107061 |
| [`FIONREAD` gives an old size](fionread-gives-old-size.md) | P19, P37 | 18 | 17107064 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 6 | 17107049 |
| [Writing a frame of 6 MB took 11.3 s, on a volume that was kept full](full-volume-gives-eio.md) | P17, P52 | 1 | 17107117 |

The last row has since been traced. The recorder times all of a frame's writes as one call, and holds it to the 10 s of P17, which does not cover a full volume.
It is the only violation of P17. No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a panic or an unclean `fsck`.
The bugs that the check before it found are still open, though these runs met only one of them.

## At a180fcd

Of the runs, 27 drew everything from a fresh seed, and 19 of those were clean. The other 57 were aimed at the calls and faults behind known bugs and recent fixes,
and left out the calls that show the four commonest bugs. Two ran at once, on six cores of a crowded machine. Three of 158,539 histories were too tangled to decide.
The longest call took 1.5 s with no fault, 6.0 s on a bystander of one fault, and 27.5 s in all. Every violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [readers pass a host lock round, and are fenced](readers-pass-host-lock-round.md) | P73, P80 | 1 | 25944063 |
| **New:** [a punch brings a mapping's old bytes back](lent-page-brings-old-bytes-back.md) | P25, P37 | 1 | 25944056 |
| **New:** [a late store that is overwritten gives `EIO`](overwritten-late-store-gives-eio.md) | P14, P19; and P17, P49 to P53, P79 and P112, by the fault that happened to be under way | 7 | 99580046 |
| [A store to a pinned page is seen late](late-store-is-merged-late.md) | P3, P25; and P2, P6, P16, P38, P40 to P42, P45 and P48, as explained below | 2 | 25944036 |
| [`sendfile` keeps an old end once a node's three processes are killed](killed-node-stale-mapping.md) | P3, P6, P20, P49 | 1 | 25944048 |
| [A punch's edge is not zeroed at one instant](punch-edge-is-not-atomic.md) | P25, P37 | 1 | 99580057 |
| [A lock from `SEEK_END`](lock-from-end-two-holders.md) | P30 | 5 | 99580049 |
| [A lock on a directory](directory-lock-two-holders.md) | P30 | 3 | 99580054 |
| [`FIONREAD` gives an old size](fionread-gives-old-size.md) | P19, P37 | 7 | 99580045 |
| [A refused writer refuses an `exec`](refused-writer-refuses-exec.md) | P34, P37 | 1 | 99580066 |

The recorder cannot tell a stale read from a loss once there has been a fault, so it counts such a read against every promise about either. Eight promises are broken for that reason alone.
In one of those two runs the store was seen within 0.2 s, and in the other the file was truncated 14 ms after it.

The first two new bugs show at 5eb8357 too. The third came with [a fix](pinned-page-loses-store.md), in place of a silent loss.
No run showed conflicting modes, a synced change lost, a call of over 30 s, a panic or an unclean `fsck`.
