+++
topic = "proof"
about = "by an outside recorder"
+++

# Checks of the numbered promises

[An outside recorder](../tests/promise-check/README.md) checks [the numbered promises](../tests/promise-check/promises.md). It was first written without sight of the code, and kept outside the project until after 0.5.0.
Each run starts a cluster of 3 to 9 nodes, loads it for 25 s while parts of it fail, and judges what every client sent and got back. With its trials, it can judge 154 of the 335 promises.
Known bugs are not excused. *Kept* means only that these runs did not show otherwise, and the [known issues](../docs/known-issues.md) break several promises that are kept here.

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
| 4bf0b25 | 114 | 99 | 464 | 9.4 million | 14 | 53 | 81 |
| 44210d2 | 43 | 24 | 149 | 3.3 million | 21 | 46 | 81 |
| 3be1b59d | 126 | 67 | 471 | 9.1 million | 19 | 48 | 81 |
| 6bec3afe | 68 | 49 | 251 | 7.7 million | 5 | 62 | 81 |
| 8f928375 to acc94ff6 | 104 | 92 | 462 | 8.5 million | 5 | 58 | 85 |
| a63ab11f to 4775ebaf | 99 | 86 | 484 | 10.7 million | 13 | 54 | 90 |
| f5e8b610 | 55 | 46 | 254 | 5.6 million | 8 | 59 | 111 |
| 1b0ceb9c | 256 | 204 | 3,971 | 18.9 million | 14 | 77 | 195 |
| 0.5.0, with an agent | 82 | 69 | 329 | 5.2 million | 12 | 97 | 177 |
| 64a21240 | 120 | 79 | 1,488 | 6.5 million | 12 | 129 | 145 |
| ed48f36f | 126 | 92 | 659 | 4.4 million | 17 | 122 | 145 |
| 48a6c50f | 115 | 86 | 358 | 4.9 million | 22 | 130 | 167 |
| a2169451 | 93 | 70 | 309 | 8.9 million | 17 | 137 | 181 |

The rows do not compare directly, since they have different shares of runs that were aimed at one kind of call or fault. They give the recorder's own counts, and nothing else.
Since 4bf0b25, 30 *extra checks* from outside have tried most of the promises that it cannot judge, each on a cluster of its own. Promises are judged by their first wording, and no later note excuses anything.

## At a2169451

This is the check after the last fix for 0.7.0. A model that had written none of the product or the recorder ran it, with the recorder unchanged and a release build. It had 16 cores of a shared machine, whose load average was 39 to 415.
It also listed [16 more promises](../tests/promise-check/promises.md#the-last-features-of-070), none of which the recorder judges.

| Part | Runs |
|---|---|
| 96 nodes, with a fresh seed, and with 9601 | 2 |
| The lines of `aimed` | 24 |
| The trials, which all passed | 29 |
| Fresh seeds, for four minutes | 32 |
| Logs on a full volume, after the first new bug | 6 |

The parts were started one by one, so `repeat` has still not been run whole.

**17 promises were broken, 137 kept and 181 not judged.** The broken are P4, P13, P14, P17, P19, P25, P30, P34, P37, P46, P49, P51, P52, P81, P104, P162 and P275.
No run showed conflicting modes, a stale read, a wrong position of a lone append, a loss of what was synced, seen or closed, a healthy node fenced, a panic or an unclean `fsck`. Of 211,106 histories, 21 were too tangled to decide.
Every kind of violation without a bug's name was read. Of those with one, only samples were.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New, open:** [an append after `ENOSPC` waits 16 s, and gives `EIO`](bugs/append-after-enospc-waits.md) | P14, P17, P52 | 1 | 185674233 |
| **New, open:** [the farm waits for a machine that it has switched off](bugs/farm-waits-for-machine-that-is-off.md) | P81 | 1 | 86684031 |
| **New, open:** [a rename gives `EIO` beside three failures](bugs/rename-beside-three-failures-gives-eio.md) | P14 | 1 | 86684049 |
| [`sendfile`s pass a log's pages round](bugs/sendfiles-pass-pages-round.md) | P4, P13; and P17, P46, P49, P51 and P104, by the faults that happened to come | 1 | 9601, on 96 nodes |
| [A survivor's sync fails though nothing was lost](bugs/dead-mapper-fails-others-sync.md) | P17, P19 | 5 | 185674254 |
| [A ring's write gives `EAGAIN`](bugs/racing-ring-write-is-in-doubt.md) | P19, P37 | 10 | 86684029 |
| [A punch gives `EBUSY`](bugs/punch-beside-faults-gives-ebusy.md), and so does [a zeroing](bugs/zeroing-beside-truncate-gives-ebusy.md) | P19, P37, P275 | 8, 2 | 185674232 |
| [A punch reports wiped stores](bugs/punch-beside-faults-gives-ebusy.md), with no debugger, and that node's syncs give `EIO` | P19, P25, P37 | 1 | 185674231, on 96 nodes |
| [A free lock on a directory is refused](locks-on-directories.md) | P30 | 1 | 185674239 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 185674239 |
| [A handle gives `ESTALE` or `ENOMEM` on a dead mount](bugs/dead-mount-makes-handle-stale.md). That counts as no bug, since XFS gives `ESTALE` too | P37, P49, P162 | 3 | 86684038 |

**On 96 nodes,** the fresh seed ran by itself. It made 1,069,003 calls through 12 faults, and the longest took 1.5 s with no fault, 6.7 s on a bystander and 7.3 s in all.
The seed 9601 hung again. By a mistake in starting them, six small clusters shared its cores for part of that run.
Apart from that hang and the new append's wait, the longest call of any run took 2.3 s with no fault, 8.3 s on a bystander and 25.6 s in all.

**One violation was the judge's.** With 185674234, three nodes' `fsync` gave `ENOSPC` on a full store, though they had not stored to the file. A fourth node just had, and a sync covers its stores too (P255).
The judge looks only at the caller's own node, and is unchanged. P52 is broken without it.

## At 48a6c50f, with this release's features

A model that had written none of the product listed [33 more promises](../tests/promise-check/promises.md#release-070), and [those that are weaker](../tests/promise-check/promises.md#weaker-than-in-release-060) than in 0.6.0. It taught the recorder 13 of the new ones.
The runs had a quick build and four cores, with up to five clusters at once, and the machine's load average was 50 to 380. Later ones had the fixes so far. They include the 29 trials, and one run of 96 nodes.
No run showed conflicting modes, a loss of what was synced, seen or closed, damaged data or an old disk that was believed, an exceeded quota, a panic or an unclean `fsck`.
Every violation without a bug's name was read. Of those with one, only samples were.

The recorder's table had 22 promises broken. Five were its own fault, which leaves **17 broken, 135 kept and 167 not judged**.
The broken are P3, P4, P13, P14, P17, P19, P30, P37, P46, P49, P51, P63, P121, P262, P275, P276 and P400. P3, P276 and P400 were broken only by bugs that are now fixed. P372 was too, in a first run that is not counted here.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New, fixed:** [`quota get` leaves out a silent node](bugs/quota-get-misses-silent-node.md) | P372 | 1 | |
| **New, fixed:** [`SEEK_END` counts an append that is under way](bugs/seek-end-wakes-to-told-size.md) | P3, P37, P276 | 1 | 202 |
| **New, fixed:** [a position is wrong as a log turns hot](bugs/position-wrong-as-log-turns-hot.md) | P19, P400 | 1 | 402 |
| Since fixed: [a position counts a failed append](bugs/position-counts-failed-append.md). It took no outage, only one node's death | P19, P400 | 1 | 7022 |
| **New, open:** [`sendfile`s pass a log's pages round for minutes](bugs/sendfiles-pass-pages-round.md) | P4, P13, P121; and P17, P49 and P51, by the fault that happened to come | 1 | 9601, on 96 nodes |
| [A survivor's sync fails though nothing was lost](bugs/dead-mapper-fails-others-sync.md) | P17, P19; and P14, P46 and P63 before the judge knew one case | 6 | 323 |
| [A ring's write gives `EAGAIN`](bugs/racing-ring-write-is-in-doubt.md) | P19, P37 | 12 | 7002 |
| [A punch gives `EBUSY`](bugs/punch-beside-faults-gives-ebusy.md) | P19, P37, P275 | 4 | 7015 |
| [A free lock on a directory is refused](locks-on-directories.md) | P30 | 2 | 308 |
| [A kill for stores that survived](bugs/surviving-stores-kill-mapper.md) | P19, P46, P262 | 1 | 106 |
| [A handle gives `ENOMEM` as its daemon dies](bugs/dead-mount-makes-handle-stale.md) | P37, P49 | 1 | 7021 |

**A healthy node's `msync`** gave `EIO` four times, each after another node's failure. Three were reports of a possible loss, which the manual allows. In the fourth the frozen node had stored nothing, but had a page while it had the file open with `O_RDWR`.
Every painter of the main job has such pages, so that is the likely cause of [the two that were not traced](what-one-failure-costs.md). Their records were not at hand.

**The 96 nodes** say little. On four cores they met one fault, and then the new hang.

Seven more runs with all three fixes were clean. They were aimed at logs, quotas and flags.

### The recorder's own faults

| It said | Why | Change |
|---|---|---|
| No time of access was set (P67) | Its remount, which makes the kernel drop its inodes, asked for `noatime` | It no longer does |
| A change was not lost (P259) | The trial closed the file, which now commits | It keeps the file open |
| Healthy nodes were fenced (P73, P384) | Nodes that refuse an old disk give up | They are that fault's victims |
| Healthy machines lost their power (P73) | A new era fences all, and a machine in use is no longer spared | It is excused, and listed as weaker. The manual did not say so, and now does |
| A quota differs from `du` (P372) | A tiny file shows one sector, and is free. I first suspected lent blocks | It rounds down |
| An `open` gave `ENOENT` (P37) | A crash had undone an unsynced create | The read-back makes it again |

### Whether the new judges can fail

`selftest-features` doctors a real record in 16 ways, and each was caught in 3 to 6 of 6 tries, or in 3 of 3. It also rigs four runs: commands that lie, soft mounts under the name of hard ones, a farm that has lost every note of its disk, and closes that are never made.
The last two were not caught at first. One seed drew a store that cannot go back. And under load some other call commits before a crash, so only `sudden` can judge a `close`. Each was then caught in a run by itself.

Not judged: users' quotas, stores to mappings past a quota or under the flag, a SAN or Ceph that goes back, rot on Ceph, signals on a hard mount, the watchdog and the gateways.

## At ed48f36f

An independent tester repeated the check near the end of the fixes for 0.6.0, with the recorder unchanged. It had seven of the machine's 32 cores, with about six to twelve clusters at once, and the machine's load average was between 200 and 730.
The 126 runs include the 29 trials, which all passed. No run showed conflicting modes, a stale read, a loss of what was synced or seen, a panic or an unclean `fsck`.
The longest call took 3.6 s with no fault, 9.3 s on a bystander of one fault, and 25.5 s in all. Six of the 145,836 histories were too tangled to decide.
Every violation without a bug's name was read. Of those with one, only samples were.

| Verdict | Promises |
|---|---|
| **Broken** | P14, P17, P19, P25, P30, P34, P37, P49, P73, P112, P162, P201, P262, P275 |
| Kept in these runs | 1 to 6, 12, 13, 15, 16, 18, 20 to 24, 26 to 29, 31 to 33, 35, 36, 38 to 45, 47, 48, 50 to 53, 55, 58 to 64, 67, 69 to 71, 74 to 80, 82 to 89, 92, 94 to 97, 104, 109 to 111, 115, 121 to 123, 132, 135, 138 to 141, 143, 160, 161, 170, 171, 200, 202, 203, 210, 231, 253 to 261, 263, 264, 267, 269, 272, 273, 276, 279 to 282, 284 to 286, 316, 329, 347, 348, 352 |
| Unjudged | 7 to 11, 46, 54, 56, 57, 65, 68, 72, 81, 90, 91, 93, 98 to 103, 105 to 108, 113, 114, 116 to 120, 124 to 131, 136, 137, 142, 144 to 148, 163, 172, 173, 190, 191, 211, 212, 220 to 224, 230, 232, 240, 241, 250 to 252, 265, 266, 268, 270, 271, 274, 277, 278, 283, 287 to 315, 317 to 328, 330 to 346, 349 to 351, 353 to 363 |

That is 14 broken, 123 kept and 149 unjudged. The scripts of the known issues were not run, and those break more, such as P52 and P53.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [a node that unmounts during a replay is fenced](bugs/leaving-fencer-is-fenced.md) | P73, P112 | 1 | 55990191, `--agent` |
| **New, from a script:** [a rename publishes a lost truncate or punch](bugs/rename-publishes-lost-truncate.md) | P19, P201 | | |
| **First seen:** [a file that a fencing undid is logged as damaged](bugs/undone-files-handle-gives-eio.md) | None by its wording | 1 | 607, the seventh line of `aimed` |
| [A survivor's sync fails though nothing was lost](bugs/dead-mapper-fails-others-sync.md) | P17, P19 | 13 | `sudden`, 301 |
| [A crash kills another node's mapper](bugs/crash-kills-other-nodes-mappers.md) | P17, P19, P262 | 2 | 55990232 |
| [A ring's write gives `EAGAIN`](bugs/racing-ring-write-is-in-doubt.md) | P19, P37 | 12 | 55990189, `--device 4096` |
| [A punch gives `EBUSY`](bugs/punch-beside-faults-gives-ebusy.md), and so does [a zeroing](bugs/zeroing-beside-truncate-gives-ebusy.md) | P19, P37, P275 | 8, 1 | 55990224, `--device 512` |
| [A punch reports wiped stores](bugs/punch-beside-faults-gives-ebusy.md), and syncs then give `EIO` on all three nodes | P14, P19, P25, P37 | 1 | 55990235, `--agent` |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 7 | 55990238 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 55990238 |
| [A handle gives `ESTALE` or `ENOMEM` on a dead mount](bugs/dead-mount-makes-handle-stale.md) | P37, P49, P162 | 2 | 55990231, `--agent` |

The build of 64a21240 shows both new bugs too. The check that logs the false damage has not changed since then.
The rename's bug has been fixed since. That fix, and the few others that came after ed48f36f, were not in this check.

### Where the verdicts differ from the recorder's

- **P46 and P81 are unjudged.** In the run of 55990196, the recorder's own probe, which is `up` and a synced write on each node, ended 9.9 s after a cut of 35 s had healed. The cause was not traced.
  That node had joined after 1.7 s, and its clients worked from then on. Three more runs of that fault did not show it.
- **P80 is kept.** The errors of 55990235 began 2 s after the slow links had healed, just as the node logged `a punch has wiped stores that raced with it`. No debugger was attached, and the judge found no wrong byte.
  Six runs of punches on slow links did not repeat it, nor did six at 64a21240.
- **P89 is kept.** The recorder counts the false line about damage against it, but nothing panicked and `fsck` was clean.
- **P280 is kept.** In 55990208 the client locked a new file, and tested the lock through a descriptor of an earlier file of that name, which a fencing had undone. That is the recorder's mistake, and it is still there.
- **P112 and P201 are broken** by the two new bugs. The recorder puts the first under overlapping faults, and missed the second.

The fix for [a lost write's rename](bugs/rename-publishes-lost-write.md) held for mappings, appends, `O_DIRECT`, `sendfile`, `copy_file_range` and both sides of an exchange, and after a rename that had failed for another reason.

Not tried: the shared cache served no read, so P190 is unjudged, and no run failed an OSD or a monitor.

## At 64a21240

This check of 0.6.0 used the release build, on four cores of an overloaded machine, with three to six clusters at once. Besides its 120 runs it had 29 new *trials*, each of one promise on a quiet cluster, and all of those passed.
No run showed conflicting modes, a stale read, a loss of what was synced or seen, a healthy node fenced, a panic or an unclean `fsck`. The longest call took 6.2 s with no fault, and 25.1 s in all. Every kind of violation was read.

| Verdict | Promises |
|---|---|
| **Broken** | P17, P19, P30, P34, P37, P49, P52, P53, P162, P201, P262, P275 |
| Kept in these runs | 1 to 6, 12 to 16, 18, 20 to 29, 31 to 33, 35, 36, 38 to 48, 50, 51, 55, 58 to 64, 67, 69 to 71, 73 to 78, 80 to 89, 92, 94 to 97, 109 to 112, 115, 121 to 123, 132, 135, 138 to 141, 143, 160, 161, 170, 171, 190, 200, 202, 203, 210, 220, 231, 253 to 261, 263, 264, 267, 269, 272, 273, 276, 279 to 282, 284 to 286, 316, 329, 347, 348, 352 |
| Unjudged | 7 to 11, 54, 56, 57, 65, 68, 72, 79, 90, 91, 93, 98 to 108, 113, 114, 116 to 120, 124 to 131, 136, 137, 142, 144 to 148, 163, 172, 173, 191, 211, 212, 221 to 224, 230, 232, 240, 241, 250 to 252, 265, 266, 268, 270, 271, 274, 277, 278, 283, 287 to 315, 317 to 328, 330 to 346, 349 to 351, 353 to 363 |

That is 12 broken, 127 kept and 147 unjudged. It differs from the recorder's counts above in four promises. P52 and P53 held in its runs, but scripts break them.
P79 and P104 are unjudged, since in one run three transfers of up to 120 MB took 11 to 13 s, and the recorder times each as one call. Their other runs were clean.
A trial tries one case of its promise, and not every clause.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [a rename after a fencing publishes a lost write](bugs/rename-publishes-lost-write.md) | P201 | 1 | 76376622 |
| **New, from reading:** [records of losses use up the reserves](bugs/loss-records-use-up-reserve.md), and after that fix [mappings still do](bugs/mappers-use-up-reserve.md) | P52, P53 | | |
| [A survivor's sync fails though nothing was lost](bugs/dead-mapper-fails-others-sync.md) | P17, P19 | 12 | `sudden`, 301 |
| [A crash kills another node's mapper](bugs/crash-kills-other-nodes-mappers.md) | P17, P19, P262 | 3 | 3699436 |
| [A ring's write gives `EAGAIN`](bugs/racing-ring-write-is-in-doubt.md) | P19, P37 | 14 | 3699439 |
| [A punch gives `EBUSY`](bugs/punch-beside-faults-gives-ebusy.md), and so does [a zeroing](bugs/zeroing-beside-truncate-gives-ebusy.md) | P19, P37, P275 | 9, 1 | 76376612 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 8 | 76376609 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 2 | 87252921 |
| [`FIONREAD` is old on a dead mount](bugs/spared-machine-gives-old-fionread.md) | P19, P37 | 1 | 3699458 |
| [A handle gives `ESTALE` or `ENOMEM` on a dead mount](bugs/dead-mount-makes-handle-stale.md) | P37, P49, P162 | 2 | 87252908, 76376635 |

### What was changed, and what went wrong

- **A sync now reports another node's loss**, which the judges took for a wrong error. `sudden` now demands that report, once through each handle, where bytes were lost. It counts one with no loss as a violation.
  Under load the judge cannot always tell, and allows it if a change may have been lost.
- `sudden` also sees link counts, parents and `ENOTEMPTY`, syncs before a fencing is over, and runs half of its seeds on a nearly full volume. `--tight` does that under load.
- The judge did not know a fencing's step `proof`, or a new era on a device. It first demanded that step always, but a farewell skips it. Nine records were judged again, and one on a device is left out, since it lacked the time of its sweep.
- Three more alarms were the recorder's, and were taken out by hand: a logged wait for proof, a known `EBUSY` in `twin`, and `status` rightly warning of a store that the load had nearly filled. It still raises the last.
- The self-test passes. It doctors nothing for the new judge of other nodes' losses, or for the trials.

## Release 0.5.0, with a fence agent

This was the first check with the mount helpers, clean unmounts and a mock fence agent, which 62 of the 82 runs had. Of those, 32 were on loop devices. Up to four ran at once, on three cores of an overloaded machine.
Most left out the calls that show the commonest known bugs. **Of the 112 promises that the recorder judges, 12 were broken.** No run exercised P53, P190 or P220.

No run showed conflicting modes, a stale read, synced or unmounted data lost, a healthy node fenced or switched off, a panic or an unclean `fsck`.
The longest call took 3.1 s with no fault, 14.8 s on a bystander of one fault, and 25.4 s in all. Two of the 136,701 histories were too tangled to decide.

| Bug | Promises that it broke | Runs | To see it |
|---|---|---|---|
| `new-mount-kills-live-holders`, new | P139, P262 | 1 | `--agent --faults second_mount --work holders,file,log` |
| `new-mount-raises-false-alarm`, new | P37, P139 | 1 | The same |
| `spared-node-returns-late-on-device`, new | P79, P81 | 3 | `--device 4096 --faults lossy` |
| In one of those, a bystander waited 10.8 s. P17 lets a SAN and an agent add their time, but the judge does not | P17, P79 | 1 | The same |
| `unmount-without-etcd-fails-rmdir` | P84, P112 | 1 | `--agent --faults umount_without_etcd --work names,rights,holders` |
| [A ring's write gives `EAGAIN`](bugs/racing-ring-write-is-in-doubt.md) | P19, P37 | 5 | |
| [A punch gives `EBUSY`, or fails a sync](bugs/punch-beside-faults-gives-ebusy.md) | P19, P25, P37, P275 | 3 | |
| [A zeroing gives `EBUSY`](bugs/zeroing-beside-truncate-gives-ebusy.md) | P19, P37, P275 | 1 | |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 2 | |

Four more new bugs came from reading the code for these faults, and only their scripts show them: `holder-outlives-detached-node` (P30, P260), `one-reboot-is-taken-for-power-cut` (P17, P72),
`unmounted-machine-loses-power` (P73, P112) and `snapshot-mount-ignores-config-name` (P231). A discarded run gave the lead to the last.

### What was changed, and what went wrong

The recorder gained the farm, ten faults, `fdatasync`, jobs that keep their locks, nine spot checks, and a judge of each fencing's steps. That made 21 more promises.
Its self-test passes, with three new kinds of lie. Nothing in it doctors the spot checks, or the farm's own checks of `umount` and the agent.

It grew during the runs, and eleven early ones are left out. Two were trials, and one was run again once its bugs had names. Eight met mistakes of the new harness:
it mounted a device twice, gave `grow` a size for a device, hid the store's folder from `fsck`, or waited for masters before starting the nodes that those needed.
Two more records were judged again, after false alarms about a member that had left and a folder that was bare between two mounts.

- On a device no trace has the `fence` events that [the trace's rules](../docs/internals/trace.md) need. The judge takes them from the fencer's log.
- The check of P71 and P132 takes any later join of a machine for its proof. A false proof would show only as a stale read, or a holder that lives.
- Not tried: reservations, a device that stalls or fails, an agent together with Ceph, and `sudden` on such a farm.

## At 1b0ceb9c

This check of 0.5.0 judged 91 promises, in 178 runs under load, 73 of `sudden` and 5 of `twin`. No run lost synced data, or data that another node had seen.
It found eight new bugs. Three come from the end that a lapsed lease hides, four give `ESTALE` for the handle of a file that has a name, and one gives it for a freed directory's descriptor.

## At f5e8b610

This check used the release build of 0.5.0, with four runs at once on eight cores of an overloaded machine. The recorder was that of 4775ebaf, unchanged. All 55 seeds were fresh, and 41 runs were aimed.
**Of the 67 promises that the recorder judges, 8 were broken.** No run showed conflicting modes, a synced `write` or name lost, a healthy node fenced, a panic or an unclean `fsck`.

The longest call took 3.0 s with no fault, 7.0 s on a bystander of one fault, and 25.0 s in all. None of the 238,676 histories was too tangled to decide. Six of the 254 faults are its comparison with a local folder.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| A store to a pinned page was [not seen by other nodes](bugs/late-store-is-merged-late.md), and [then dropped with `EIO`](bugs/overwritten-late-store-gives-eio.md). There was no fault | P3, P14, P19, P25 | 1 | 14592353 (a) |
| [Three mappers were killed though their node's stores survived](bugs/surviving-stores-kill-mapper.md) | P19, P46 | 1 | 84234879 (a) |
| [`FIONREAD` is old beside a truncate](bugs/fionread-beside-truncate.md) | P19, P37 | 1 | 1196586 (a) |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 6 | 38424342 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 2 | 38424342 |

The seeds marked (a) were aimed. What is allowed by decision was counted: two clients killed for a lock, two more for lost stores, 211 punches refused with `EBUSY`, and 48 ring writes with `EAGAIN`.

Two kinds of violation had no name. They were assigned by reading the record and the logs, and were not repeated or tried on an earlier release.

- **`syncfs` gave `EIO` eight times with no fault** (`--nodes 3 --work file,file,punch --faults none`). The four that were read each came after their node had logged a dropped store to a pinned page. So they report a real loss.
- **The mappers were killed after one pause of their node,** for 4.8 s on Ceph (`--ceph --nodes 3 --work publish,tiles,quiet,frames --faults kill_node,snapshot,kill_osd,fence,pause_node`).
  It began during an `msync`, which gave `EIO`, and both other nodes then read that store. The disk was never away, so the known issue was too narrow, and has been widened.

### The later promises

The list was read afresh against the brief, the changelog, and the documents on semantics, failures, security, gateways, limits, Ceph, snapshots, kernels, the shared cache and upgrading.
That gave 21 new numbers, and notes to P19 and P40. Quotas and restarts under a live mount are not in this release. These are outside the verdicts above.

| Promise | What was checked | Not checked |
|---|---|---|
| P160 | Two runs, both clean | Inheritance, and removal |
| P170, P171, P230, P231 | Of 24 snapshots under load, two were refused with a reason, each beside a kill of the store. The 82,201 files that were judged in the others were right | A killed command, the hold's own length, and a mount without etcd |
| P190 | Four runs, in which at least 1,148 reads came from other nodes. None was old | The wait of 1 s |
| P200, P201 | Quiet logs and published outputs, under kills, pauses and cuts. No hole, and no partial output | |
| P210, P211 | Six short outages of the store, some with a node killed. No read was stale | The times, and that caches are kept |
| P220, P221 | Two runs on Ceph, with nodes killed, paused and fenced, and one OSD paused. Only the kill above | Any other failure of an OSD or a monitor |
| P250 | One run that drained and killed masters, killed the store and stopped nodes, all on one release | Two releases together |
| P161 to P163, P172, P173, P191, P202, P203, P212, P222 to P224, P232, P240, P241, P251, P252 | Nothing | |

The extra checks were not run, and neither was a SAN, a fence agent or an older kernel.

## Up to 4775ebaf

This check followed the changes of 0.4.0 through six quick builds, with up to three runs at once on five cores of a busy machine. Of its 99 runs, 32 were on 4775ebaf, and 26 of those were clean.
Seventy-four were aimed, mostly at what is new, and seven of those were on Ceph. All but five had fresh seeds.
**The recorder counts 13 of its 67 promises as broken, and 8 on 4775ebaf alone.** No run showed conflicting modes, a synced `write` or name lost, a healthy node fenced, a panic or an unclean `fsck`.

None of the 468,126 histories was too tangled to decide. Every violation that had no name was read. The extra checks were not run, and neither was a release build, a SAN, a fence agent or an older kernel.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New, and not traced:** [a mapper is killed though its stores survived](bugs/surviving-stores-kill-mapper.md) | P19, P46 | 1 | 17424678 |
| [A sync or a `close` fails after a punch beside its node's stores](bugs/punch-beside-faults-gives-ebusy.md). The node had logged two wipes | P14, P19, P25, P37; and P17 and P76, by the fault that happened to be under way | 1 | 17174227 (a) |
| [A mapping is old just as a frozen machine wakes](bugs/no-fence-agent.md) | P3, P6 | 1 | 65316711 |
| [`getcwd` gives `ENOENT` during another node's rename](bugs/getcwd-fails-beside-moves.md) | P29 | 1 | 97276326 (a) |
| [`FIONREAD` is old on a dead mount](bugs/spared-machine-gives-old-fionread.md) | P19, P37 | 1 | 40807911 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 9 | 8521793 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 2 | 8521793 |
| Copying 120 MB into a mapping took 14.8 s, across a fencing and a restart of the store. The recorder times all its page faults as one call, so the longest single wait is unknown | P17, P46, P70 | 1 | 4908265 (a) |
| `ENOSPC`, which the recorder did not expect. The load had made over 54,000 inodes, and the volume had room for 55,670. Later runs of that load had a larger volume | P37 | 1 | 5159773 (a) |

The seeds marked (a) were aimed. What is allowed by decision was counted: one client killed for a lock, four more for lost stores, 84 punches refused with `EBUSY`, and 601 ring writes with `EAGAIN`.
Outside the run with that slow copy, no call took 3 s with no fault, or 8 s on a bystander of one. The longest of all took 34.8 s while a node could not be fenced (seed 2653744). The recorder excuses that, so its record was not kept.

**The `ESTALE` of seed 98254775 was [traced only later](bugs/move-beside-cut-gives-estale.md).** Five runs of that seed were clean, three of them aimed at moves under cuts between nodes. They are no exact repeats, since the earlier run's options and its copy of the recorder were not kept.

### The new promises

These are outside the counts above.

| Promise | What was checked | Not checked |
|---|---|---|
| P160 | Lists that bar one of two users, beside changes of mode and owner. Every yes and no was linearizable | Inheritance, and removal |
| P170, P171 | Of 65 snapshots under load, 57 were taken. The other eight were refused with a reason, each beside a second fault. No hold failed a call. Forty-three passed `fsck` and were mounted. Their logs, tiles and outputs had all that was synced before, and nothing from afterwards | A killed command, and the hold's own length |
| P190 | Five runs with the store 8 ms away, in which at least 2,443 reads came from other nodes. None was old | The wait of 1 s |
| P161 to P163, P172, P173 | Nothing | |

On Ceph, nodes were killed and fenced, OSDs killed and paused, and a monitor killed. All seven runs were clean. No link to Ceph was cut.

### What was changed in the recorder

It was adapted afresh from the original, [as at 3be1b59d](#what-was-changed-in-the-recorder), except that a pinned store excuses nothing. So it lacks the workloads and faults that were added for acc94ff6. Its old workloads and limits are as they were. The changes are now part of [the recorder](../tests/promise-check/README.md).
Its self-test passed before the last three workloads were added.

- **Workloads:** outputs published in one hot directory, while other nodes use the very names that a publisher holds as spares; names that every node looks up; tiles at the edges of spans and zones; appends with hardly a reader;
  access control lists; a texture that all nodes read; sweeps like `chown -R`; and streams of 48 to 120 MB. All but the last were run on a local folder too, and pass there.
- **Doctored records.** The judge of outputs caught 20 of 20 false answers. That of snapshots caught 33 of 52 files that were swapped in from another snapshot. A swapped file can be legal, if its changes were not synced.
- **One false alarm.** The judge of snapshots first took a short write for a whole one (seed 41225827). It was corrected, and the same record was judged again.

## Up to acc94ff6

This check followed the changes of 0.3.0 through six quick builds, with up to four runs at once on eight cores of a busy machine. Of its 104 runs, 37 were on acc94ff6.
Only those cover reserved names, and 70 cover [early appends](a-tail-with-each-answer.md). All seeds were fresh, and 89 were aimed at what is new, on three or four nodes.
**Of the 63 promises that these runs exercised, 5 were broken.** They are the same five as at 6bec3afe. No run showed conflicting modes, a synced `write` or name lost, a stale read, a healthy node fenced, a panic or an unclean `fsck`.

No run met P50, P53, P86 or P115. The extra checks were not run, and neither was a SAN, a fence agent or an older kernel.
The longest call took 0.8 s with no fault, 6.0 s on a bystander of one fault, and 25.0 s in all. None of the 269,118 histories was too tangled to decide. Every violation that had no name was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **Not traced:** a directory's move gave `ESTALE` after 3.2 s. A second node had moved it away and back meanwhile, and a third was cut off from its peers. It resembles [a known limit](bugs/rename-behind-fencing-gives-estale.md), but that needs 3 s in the second try alone | P37 | 1 | 98254775 |
| [A sync or a `close` fails after a punch beside its node's stores](bugs/punch-beside-faults-gives-ebusy.md). In one of these the record shows two wiped stores, one of them on the punch's edge | P19, P25, P37 | 5 | 96566919 (a) |
| `FIONREAD` gives an old size, which is known beside [a truncate](bugs/fionread-beside-truncate.md) or [a growth](bugs/fionread-beside-growth.md) | P19, P37 | 1 | 69982856 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 5 | 1277206 (a) |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 1277206 (a) |

The seeds marked (a) were aimed. What is allowed by decision was counted, and not judged: 4 clients killed for a lock, 16 for lost stores, 448 punches refused with `EBUSY`, 60 ring writes with `EAGAIN`, and 12 syncs that reported a late store.

Ten more runs are not counted.

- Two tried to repeat the `ESTALE`, with 60 s of moves under cuts between nodes, on acc94ff6 and on 6222ede. Neither showed it. In both, the closing `rm -rf` ran past the recorder's 60 s, with 4,863 and 6,744 directories left and a clean `fsck`. That was not traced.
- Four were trials of the new workloads. One failed because a workload changed a table that its class shared, so that clients and judge disagreed about a file's layout.
- Three were stopped to free the machine, and one could not find its program.

### The promises that changed

| Promise | Change | Judged here |
|---|---|---|
| P13 | A thread's first call [can take over 30 s on a crowded machine](bugs/stranger-is-overtaken-in-a-crowd.md). That had been written as an exception, and is now a note | By the first wording |
| P17, P72 | A node on a SAN may lack the disk for 18 s | No |
| P25, P40 | Mappings and `syncfs` before Linux 6.18 | No |
| P69, P72 | A killed daemon's locks move before its 2 s are over | Through P1, P3 and P6. The 0.3 s was not judged |
| P71, P87 | A frozen command's agent is ended, and machines get three minutes to boot | No |
| P82 | No call fails while the disk is away for up to 20 s, in place of 14, and no cache is emptied | The calls, in three pauses whose lengths were drawn from 3, 6 and 19.5 s |
| No number | A rename never outlives what was written to its file before it | Yes |
| No number | In a hot directory, the rename of a synced file to a free name outlives its node | No, since a client cannot tell that a directory is hot |
| No number | No crash leaves a commit's record without its data | Through P2 and P43 |

### What was added to the recorder

Its old workloads and limits are as they were, and its self-test passes. The new workloads pass on a local folder, and the judge of published files caught 11 of 12 doctored answers.

- **Workloads:** mapped tiles across the edges of spans, a cached file of several zones, short reads through a writing handle, `stat` of a file that the kernel keeps forgetting, appends with hardly a reader,
  and files published under fresh names in one hot directory. The last two have few readers because a reader forces the commit that they are meant to outrun.
- **Faults:** a node fenced or killed while its lease is bridged, a node lost just before the disk returns, a daemon killed while its supervisor or undertaker is paused, and two nodes killed within 0.4 s.

## At 6bec3afe

This check was made with a release build, with eleven runs at once on 32 cores. It started fresh seeds for four and a half minutes, and none was aimed. The recorder was the one of 3be1b59d. The extra checks were not run, and open bugs were not read against the promises.
**Of the 67 promises that the recorder judges, 5 were broken.** No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a kill that the record did not bear out, a panic or an unclean `fsck`.
It covers the fixes that followed 3be1b59d, but not c6edabe4, which [holds back a condemned program's pages](bugs/unreachable-program-runs-new-bytes.md).

The 68 runs had 251 faults, as the recorder counts them. That includes 54 for its comparison with a local folder. The longest call took 2.0 s with no fault, 7.7 s on a bystander of one fault, and 25.6 s in all. Every violation that had no name was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New, and open:** [a ring's append gives `EFBIG`](bugs/ring-append-gives-efbig.md) just after a pause | P37 | 1 | 29377598 |
| [A sync or a `close` fails after a punch beside its node's stores](bugs/punch-beside-faults-gives-ebusy.md). In one of these the record shows the wiped store. The others may be [the false alarm](bugs/punch-raises-false-alarm.md) | P19, P25, P37 | 4 | 29377569 |
| A punch of part of a page wiped a store that had already seen its zeros, and `fsync` succeeded. That is [by decision](punching-before-the-reply.md), but the known issue said that the sync fails, and has been corrected | P25, P37 | 1 | 29377633 |
| `FIONREAD` gives an old size, beside [a truncate](bugs/fionread-beside-truncate.md) or [a growth](bugs/fionread-beside-growth.md) | P19, P37 | 2 | 29377594 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 12 | 29377587 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 29377597 |

What is allowed by decision was counted, and not judged: 2 clients killed for a lock, 4 for lost stores, 110 punches refused with `EBUSY`, 264 ring writes with `EAGAIN`, and 17 syncs that reported a late store.

## At 3be1b59d

This check was made with a release build, on seven cores of a busy machine, with up to five runs at once. The extra checks were not run, and open bugs were not read against the promises.
**Of the 67 promises that the recorder judges, 11 were broken.** No run showed conflicting modes, a synced change lost, a healthy node fenced, a panic or an unclean `fsck`.
The fixes that followed 3be1b59d, such as those to the store, the crash list and the killing of holders, are **not covered**.

It made 126 runs with fresh seeds, and met every kind of fault that it has. Of those, 100 drew everything from the seed, 13 were aimed at files, punches and locks under crashes and fencings, and 13 at the store's crashes, growth and a full store.
The longest call took 3.0 s with no fault and 6.7 s on a bystander of one fault. One took 30.9 s while a cut-off node could not be fenced, which the recorder allows. Three of the 158,887 histories were too tangled to decide.
Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New, and fixed by c454f773:** [a sound inode is called damaged](bugs/sound-inode-is-called-damaged.md). Four of those seeds were then clean on a quick build with the fix | P89 | 19 | 38380398 |
| **New, and fixed by 54581270:** [a program is killed though its stores were durable](bugs/synced-stores-kill-mapper.md). The recorder has not run on the fix | P19, P46 | 2 | 38380396 |
| **New, and open:** [a punch raises a false alarm](bugs/punch-raises-false-alarm.md). One seed was repeated and traced, and the other has the same symptom | P37 | 2 | 38380440 |
| **New, and open:** [a refused zeroing has extended its file](bugs/refused-zeroing-grows-file.md), which a second reader found at the same time | P37 | 1 | 38380469 |
| [A sync or a `close` fails after a punch beside its node's stores](bugs/punch-beside-faults-gives-ebusy.md). In three of these the record shows the wiped store. The others may be the false alarm | P19, P25, P37 | 10 | 34692277 (a) |
| [A punch gives `EBUSY`](bugs/punch-beside-faults-gives-ebusy.md) to a worker whose range ends in a page that it shares with its neighbour | P37 | 2 | 38380450 |
| [A store to a pinned page is seen late](bugs/late-store-is-merged-late.md), 23 ms after it had returned. It was not lost | P3, P25 | 1 | 38380444 |
| `sendfile` shows an old end through a mount whose three processes were killed, [with no fence agent](bugs/no-fence-agent.md) | P3, P6, P20, P49 | 1 | 38380458 |
| [`FIONREAD` during a truncate](bugs/fionread-beside-truncate.md) | P19, P37 | 4 | 38380424 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 31 | 38380393 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 11 | 38380405 |

The seed marked (a) was aimed, with three nodes. The recorder itself also counts P2, P16, P38, P40 to P42, P45 and P48, for the zeroing's size and the late store, since it cannot tell such answers from losses. Neither was one.

What is now allowed by decision was counted, and not judged: 8 clients killed for a lock, 7 for lost stores, 369 punches refused with `EBUSY`, 547 ring appends with `EAGAIN`, and 12 syncs that reported a late store.

**A build from before e1247067** had 19 aimed runs while the recorder was being changed. Four logged damaged metadata, three of those with `EIO` on healthy nodes, and three left leaked blocks that `fsck` found.
That fits [the read without a lock](when-a-late-store-may-be-merged.md) which e1247067 removed. Only the false log line outlived it.

### What was changed in the recorder

Its self-test passes, with seven new kinds of doctored record.

- **Dead clients.** A thread polls the clients every 20 ms, notes each death, and starts a new client in its place. The nodes' lines `killed a program` are collected, for their times and reasons.
- **A death is a violation** unless it was by `SIGKILL`, was logged, came within a fault that fenced or restarted its node, and the client's own record bears the reason out. So is a logged kill of any other process, since no program is overwritten here.
  - For a lock: within the last quarter of a second it had, or was asking for, a lock that no unlock or `close` had ended.
  - For stores: the node was fenced, the client had the file mapped writable, and the node's last store to some place in it was neither synced nor ever seen by another node. This rule found the second bug above.
- **`EBUSY`** is allowed for a punch or a zeroing that overlaps, in time and in pages, another client's load or store on the same node. It must then have had no effect. The comparison with a local folder allows none.
- **`EAGAIN`** is allowed for an `RWF_APPEND` through a ring that overlaps another node's append, write, truncate or `fallocate` of that file. It too must have had no effect.
- **A pinned store** that overlapped another client's call may be missing, if its client's next sync or `close` gave `EIO` before any sync of its handle succeeded. Each such store excuses one `EIO` for each handle and kind of sync on its node.
- **Names.** Violations that belonged to bugs which have since been fixed have lost their names, so that they are read. A failed sync after a punch has gained one, and is not excused.
- A run whose `fsck` fails keeps a copy of the store's folder.

My first version took a refused punch for one that had happened, in the check that a punch is one step. That was the only violation that proved to be the judge's fault.

## At 44210d2

This check was made with a release build, on six cores of a heavily loaded machine. **Of the 148 promises, 55 are broken, 86 were kept, and seven were not checked.**
The recorder broke 10, the extra checks broke 4 more, and open bugs break 41 more by reading. The bugs' own scripts were not run for this check, since `make test` runs them.
Two later fixes, 9be11a2 and eb1d91b, changed how the holder of a lost lock is recognised. This check does not cover them.
A tester of those made 16 runs of the recorder on the first and 8 on the second, all aimed at locks, files and logs under fencings, pauses and crashes, with 111 faults. Nothing was lost. They showed the lock on a directory,
the refused `exec`, and three `EIO`s from `sendfile` after a fencing (seed 88210), which fit [an open bug](bugs/stale-mapping-fails-copies.md) but were not traced.
Another then made 18 runs on eb1d91b, which is the last change to the code, with 83 faults and 1.3 million calls. Eight were clean, and the rest showed only open bugs, which broke P3, P6, P14, P19, P30, P34 and P37.

### What the recorder showed

It made 43 runs with fresh seeds. Seventeen drew everything from the seed, and 15 of those were clean. Of the 26 that were aimed, nine were clean:
19 were aimed at crashes, restarts and fencings of nodes whose programs held locks or mappings, four at names and rights, and one each at masters, growth and a full store.
The longest call took 0.8 s with no fault, 5.4 s on a bystander of one fault, and 25.0 s in all. None of the 87,476 histories was too tangled to decide. Every kind of violation was read, and each belongs to an open bug.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A store to a pinned page is seen late, or is dropped](bugs/late-store-is-merged-late.md). The dropped one was reported by `EIO` | P2, P3, P25 | 2 | 86144047 (d) |
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md). Each such node had logged the store | P14, P19 | 3 | 25216800 (a) |
| [A broken handle's mapping keeps pages from its whole node](bugs/stale-mapping-fails-copies.md), so a mapping through an intact handle got `SIGBUS` after a fencing. This is the cost of [a fix](bugs/lost-lock-keeps-mapping.md) | P20, P25, P46 | 1 | 71322759 (b) |
| [A punch's edge is not zeroed at one instant](bugs/punch-edge-is-not-atomic.md) | P25, P37 | 1 | 1316834 (c) |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 15 | 54888376 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 5 | 25216798 (a) |

The marked seeds were aimed: (a) at files, locks and logs under crashes, stops, fencings, pauses and cuts, (b) at files, punches and logs under freezes, pauses, fencings and crashes, and (c) at masters and (d) at growth, both with three nodes.

The recorder itself counts eleven more promises as broken, because of the fault that happened to be under way. One pinned store that was seen 54 ms late (seed 25216802) counts against P6, P16, P38, P40 to P42, P45 and P48, though it was not lost.
The errors for overwritten late stores count against P17, P50 and P115. Those eleven are judged below on the other evidence.

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

### What the extra checks showed

| Promise | What was seen |
|---|---|
| P66 | A program outside the daemon's process namespace got `EACCES`. That is [by decision](bugs/outsiders-are-refused.md), but no promise may be weakened |
| P71 | A fence agent that failed stopped the fencing, and a read of the dead node's file gave `EIO` after 23 s. That is [by decision](bugs/weak-reservations-late-write.md) too |
| P110 | `down` returned while a node's undertaker was still running. A second run did not show it. By reading, the undertaker ends by itself within a quarter of a second |
| P148 | Other users can read `formatted`, `tls/ca-cert.pem` and `tls/client-cert.pem` in the folder of `up`, and under a umask of 0 they can write to the first. None holds a secret |

P148 is now [an open bug](bugs/up-leaves-readable-files.md), and P110 is among [the failures that were not traced](bugs/untraced-failures.md).

The check of power cuts after each kind of sync had passed at 4bf0b25. This time it stopped with no verdict, since a `syncfs` failed after a crash that had lost nothing. That is [a false alarm which a fix has brought](bugs/crash-raises-false-alarm.md), and it breaks P19.
A copy of the check then took that error with a `syncfs` of its own after each restart. It got the error after all 22 power cuts, and found all 143 confirmed files intact.
The load beside the other checks made over 60,000 synced steps, and lost none.

### What open bugs break, by reading

These promises were not shown broken above. The table comes from reading [the open bugs](../docs/known-issues.md) against the promises and their exceptions, and does not name every bug that breaks each.

| Promises | In short | Open bugs |
|---|---|---|
| P4, P13 | A call ends within 30 s | [A node whose three processes are killed](bugs/killed-node-leaves-unkillable-programs.md), [a frozen daemon before Linux 6.9](bugs/old-kernels-frozen-call.md), and for P13 [a queue behind another user](bugs/long-queue-outlasts-deadline.md) |
| P6, P45, P63 | A cut-off or frozen node shows no old data | [A frozen machine](bugs/frozen-machine-stale-mapping.md), [a large cache](bugs/big-cache-stale-mapping.md), and [an old end behind a locked page](bugs/locked-page-keeps-old-end.md) |
| P9 | Memory budgets hold | [A very fast scan](bugs/scan-exceeds-memory-budget.md) |
| P17 | One failure costs at most 10 s | [Longer waits](bugs/failure-costs-over-ten-seconds.md), and [`ESTALE` behind a fencing](bugs/rename-behind-fencing-gives-estale.md) |
| P18 | A failure stops only what it touches | [One file holds up a node that rejoins](bugs/slow-reopen-holds-up-node.md) |
| P21 | Renames are atomic | [A false `EEXIST`](bugs/returning-name-gives-eexist.md), and [a false `EINVAL`](bugs/cached-source-gives-einval.md) |
| P27 | Deleted files stay usable | [`ESTALE` before Linux 6.18](bugs/removed-inode-gives-estale.md) |
| P29, P62 | `getcwd` is right | [On a fenced node](bugs/getcwd-on-fenced-node.md), [after a rename](bugs/getcwd-lags-behind-rename.md), and [beside moves](bugs/getcwd-fails-beside-moves.md) |
| P33 | An unlock that fails frees its locks | [An unlock from a position that is in doubt](bugs/racing-append-position-is-wrong.md) |
| P35 | Permissions are right | [Both owners are refused](bugs/chown-refuses-both-owners.md) |
| P40, P48, P139 | A loss is reported | [A remount that bypasses the helper](bugs/direct-remount-hides-loss.md), and for P48 [a mapped store that a crash lost](bugs/fsync-hides-lost-store.md) |
| P43 | No file shows another's bytes | [Damage that the disk does not report](bugs/silent-damage-is-believed.md) |
| P47 | A broken handle stays broken | [Some mappings go on working](bugs/lost-lock-leaves-some-mappings.md) |
| P49 | A dead daemon's calls fail | [Programs that cannot be killed](bugs/killed-node-leaves-unkillable-programs.md), and [old mappings](bugs/killed-node-stale-mapping.md) |
| P52, P53 | A full volume or store gives only `ENOSPC` | [`EIO` in its place](bugs/full-volume-gives-eio.md), and [late nodes that use up the reserve](bugs/many-late-nodes-eat-reserve.md) |
| P56, P98 | One user fails no other's call | [Subordinate ids fill the masters](bugs/unknown-user-numbers-deny-locks.md) |
| P59 | `SEEK_END` is right | [A hidden end is seen](bugs/hidden-end-is-seen.md) |
| P60 | `EAGAIN` comes in only two cases | [A write through an `io_uring`](bugs/racing-ring-write-is-in-doubt.md), which the recorder allows, and saw five times |
| P61 | Leases work within a node | [A store breaks its own lease](bugs/store-breaks-own-lease.md) |
| P64 | A starved program holds up only its node | [It holds up other nodes](bugs/starved-caller-holds-up-other-nodes.md), and [their appends](bugs/starved-reader-holds-up-appends.md) |
| P72 | A dead node's locks move in seconds | [An unreadable block can stop its recovery](bugs/unreadable-block-stops-repair.md) |
| P73 | No healthy node is fenced | [A page that stays locked](bugs/long-locked-page-fences-node.md), and [a starved program](bugs/event-loop-waits-for-starved-program.md) |
| P75 | A node that keeps a lock is fenced | [It can be excused for ten minutes](bugs/stuck-holder-is-excused.md) |
| P79 | A bad link is one failure | [Links that are not graded](bugs/poor-links-are-not-graded.md) |
| P81 | No error outlasts its cause | [A saturated farm of 96 nodes](bugs/crowded-farm-stays-jammed.md) |
| P82 | A short outage of the disk fails no call | [An append gets `SIGXFSZ`](bugs/hidden-end-kills-appender.md) |
| P83 | An old disk is refused | [A recent copy](bugs/recent-copy-of-disk-believed.md), and [a device that goes back](bugs/device-goes-back-unnoticed.md) |
| P85 | A backup of etcd fences nobody | [One that cannot be dated](bugs/undated-etcd-backup-fences-nodes.md) |
| P89, P115 | `fsck` is clean, and `grow` is safe | [A growth after a repair](bugs/repaired-volume-revives-groups.md) |
| P91 | A user gains no rights | [A loan of a processor outlives the undertaker](bugs/loan-outlives-undertaker.md) |
| P116 | A new node can mount | [A format with fewer slots](bugs/fewer-slots-make-disk-look-old.md) |
| P118 | A repair is safe, and leaves a clean volume | [One that has stood still](bugs/stalled-tool-cannot-be-fenced.md), and [an unreadable block](bugs/unreadable-block-stops-repair.md) |

### Kept, and not checked

- **Kept, 86:** P1, P5, P7, P8, P10, P12, P15, P16, P22 to P24, P26, P28, P31, P32, P36, P38, P39, P41, P42, P44, P50, P51, P54, P55, P57, P58, P65, P67, P69, P70, P74, P76 to P78, P80, P84, P86 to P88, P90, P92 to P97, P99 to P109, P111 to P114, P117, P119 to P126, P128, P131, P132, P135 to P138 and P140 to P147.
  P24, P44 and P84 are kept only because their exceptions cover [torn long appends](bugs/uncounted-append-is-torn.md), [a failed append that shows late](bugs/failed-write-is-seen-late.md) and [a master's death without etcd](bugs/dead-master-stays-without-etcd.md).
- **Of those, some were checked only in part.** P7 ran for 30 s, P8 for 8 s on 96 nodes, P10 at 5,000 requests a second, and P135 on eight nodes. P69, P90, P103, P113, P124, P126, P131, P136 and P137 each had only some of their clauses checked.
  P74, P76, P78, P86 and P88 were each exercised by only one of the recorder's runs.
- **Not checked, 7:** P11, P133 and P134 need a whole machine, and [the last measurements](../docs/performance.md) miss the latter two. P68 and P127 need outside suites and Blender. P129 and P130 need a device with reservations.

## At 4bf0b25

This is the code before the last set of fixes. All three kinds of evidence were gathered, with a release build on six cores of a busy machine.
**Together they broke 53 promises and kept 88. Seven were not checked.**

**The recorder** made 114 runs with fresh seeds, of which 49 were aimed at the calls and faults of known bugs, and 99 were clean. It broke 13 promises. None of its 184,265 histories was too tangled to decide.
The longest call took 0.8 s with no fault, 6.1 s on a bystander of one fault, and 42 s on a node whose three processes had been killed. Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A store to a pinned page is dropped for another node's write](bugs/late-store-is-merged-late.md) | P2, P3, P25 | 2 | 97981112 (c) |
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | P14, P19 | 4 | 24148317 (b) |
| [A punch's edge is not zeroed at one instant](bugs/punch-edge-is-not-atomic.md) | P25, P37 | 2 | 89169735 (a) |
| A node whose three processes are killed [cannot exit](bugs/killed-node-leaves-unkillable-programs.md), and [shows old data](bugs/killed-node-stale-mapping.md) | P3, P4, P6, P13, P49 | 1 | 89169735 (a) |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 5 | 63582393 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 3 | 63582392 |
| [`FIONREAD` during a truncate](bugs/fionread-beside-truncate.md) | P19, P37 | 2 | 63582445 |
| [Both owners are refused during a `chown`](bugs/chown-refuses-both-owners.md) | P35 | 1 | 63582431 |
| **New:** [`linkat` gives `ESTALE` after a fencing](bugs/fenced-link-gives-estale.md) | P37 | 1 | 63582415 |

The marked seeds were aimed: (a) at files, punches and logs under freezes, pauses, fencings and crashes, (b) at files and punches under freezes, starvation, killed supervisors and an absent store, and (c) at files, frames and logs under crashes and fencings.
The recorder itself also counts one `EIO` against P50. That is left out here, since its cause was a late store on another node.
No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a panic or an unclean `fsck`.

**The 30 extra checks** broke P66, P71 and P148, in the same ways as at 44210d2. Work on them also met [a new case of an early `EIO`](bugs/early-eio-in-outage.md), after 22.3 s, which breaks P14.

**The bugs' scripts** were run too. Of 68 for open bugs, 60 showed their bug, and so did 26 of 30 for bugs that had just been found. They broke 37 more promises.

| Broken by a script of | Promises |
|---|---|
| A bug that was already open | P20, P21, P29, P53, P56, P59 to P62, P64, P79, P82, P83, P91 and P98 |
| Both an open bug and a new one | P17 and P52 |
| A new bug | [P27](bugs/fenced-link-gives-estale.md), [P33](bugs/failed-unlock-keeps-lock.md), [P38 and P39](bugs/sync-misses-other-nodes-changes.md), [P40, P48 and P139](bugs/umount-hides-crash.md), [P41](bugs/lost-append-returns-in-hole.md), [P43 and P118](bugs/discarded-journal-shows-other-file.md), [P46](bugs/slow-reopen-breaks-handles.md), [P47](bugs/lost-lock-keeps-mapping.md), [P54](bugs/damaged-map-gives-enospc.md), [P72](bugs/unreadable-sector-stops-farm.md), [P85](bugs/etcd-backup-of-earlier-era.md), [P89 and P115](bugs/regrown-volume-revives-groups.md), [P116](bugs/fewer-slots-make-disk-look-old.md), and [P117 and P141](bugs/repair-condemns-live-volume.md) |

P11, P68, P127, P129, P130, P133 and P134 were not checked, and all the others were kept. But open bugs whose scripts did not show them this time break [P9](bugs/scan-exceeds-memory-budget.md) and [P73](bugs/long-locked-page-fences-node.md),
so the totals do not compare with those of 44210d2, where every open bug is counted by reading.

## At c03de01

Fifty-eight runs drew everything from a fresh seed, and 46 of those were clean. Thirty more fresh seeds were aimed at paused daemons, pinned pages, programs, names, full stores and leaving nodes, and 24 were clean.
Two ran at once, on four cores of a busy machine, for 34 minutes, with a release build. For about five of those minutes a third cluster shared the cores.
The longest call took 3.0 s with no fault, 6.1 s on a bystander of one fault, and 28.3 s in all. None of the 138,583 histories was too tangled to decide.

The violations of every run were read, up to three of each kind, and all belong to six open bugs. Two of those proved worse than had been written:
a late store [can be mixed with a later write that was synced](bugs/late-store-mixes-with-write.md), and a refused `exec` [can refuse an open for writing](bugs/refused-writer-refuses-exec.md). Earlier code shows both.

| Bug | Runs | The evidence | A seed |
|---|---|---|---|
| [A store to a pinned page is merged late](bugs/late-store-is-merged-late.md) | 4 | In three, a read that came within 50 ms after such a store missed it. In one, the store replaced a later one | 78254551 |
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | 5 | Each node whose error was read had logged such a store | 78254553 |
| [A frozen machine shows old pages](bugs/frozen-machine-stale-mapping.md) | 3 | `sendfile` or a load, within about 10 ms of waking | 99392905 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | 6 | The holders were on different nodes | 78254556 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | 4 | Each refusal overlapped a call of the other kind that was refused too | 96571474 |
| [`FIONREAD` during a truncate](bugs/fionread-beside-truncate.md) | 1 | One node gave the old size 1 ms after another had given the new | 78254554 |

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.
The recorder allows two errors that Linux would not give. Four writes through an `io_uring` [gave `EAGAIN`](bugs/racing-ring-write-is-in-doubt.md), which breaks P60.
And two opens gave `ETXTBSY` just after a program had ended on a node that was being fenced, and so could not give up its claim.

### The promises that were broken

| Promise | Broken in | Of the runs that exercised it | By |
|---|---|---|---|
| P2, synced data survives | 4 | 45 | [The late store](bugs/late-store-is-merged-late.md) |
| P3, no read is stale | 7 | 59 | The late store in 4, and [the frozen machine](bugs/frozen-machine-stale-mapping.md) in 3 |
| P6, no stale data on a cut-off node | 4 | 27 | The frozen machine in 3, and the late store in 1\* |
| P14, no early `EIO` | 5 | 82 | [The overwritten late store](bugs/overwritten-late-store-gives-eio.md) |
| P16, late writes never land | 1 | 24 | The late store\* |
| P19, like one Linux machine | 4 | 88 | The overwritten late store in all, and [`FIONREAD`](bugs/fionread-beside-truncate.md) in 1 of them |
| P25, mappings are coherent | 3 | 50 | The late store |
| P30, file locks | 6 | 56 | [The lock on a directory](bugs/directory-lock-two-holders.md) |
| P34, `ETXTBSY` | 4 | 16 | [The refused writer](bugs/refused-writer-refuses-exec.md) |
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
| P4, 30 s for a lock request | [A frozen daemon before Linux 6.9](bugs/old-kernels-frozen-call.md) |
| P13, 30 s for every call | The same, [a queue behind another user](bugs/long-queue-outlasts-deadline.md), and [a node whose three processes are killed](bugs/killed-node-leaves-unkillable-programs.md) |
| P17, one failure costs 10 s | [Longer waits](bugs/failure-costs-over-ten-seconds.md) |
| P20, changes are seen everywhere | [An old end behind a locked page](bugs/locked-page-keeps-old-end.md), [a killed node's mappings](bugs/killed-node-stale-mapping.md), and [zeros in place of an append](bugs/unknown-reader-sees-zeros.md) |
| P21, renames are atomic | [A false `EEXIST`](bugs/returning-name-gives-eexist.md), and [a false `EINVAL`](bugs/cached-source-gives-einval.md) |
| P27, deleted files stay usable | [`ESTALE` for a removed inode](bugs/removed-inode-gives-estale.md) |
| P29 and P62, `getcwd` | [On a fenced node](bugs/getcwd-on-fenced-node.md), [after a rename](bugs/getcwd-lags-behind-rename.md), and [beside moves](bugs/getcwd-fails-beside-moves.md) |
| P35, permissions | [Both owners are refused](bugs/chown-refuses-both-owners.md) |
| P43, no other file's bytes | [An inode that goes back to an older copy](bugs/silent-damage-is-believed.md) |
| P49, a daemon dies | [Programs that cannot be killed](bugs/killed-node-leaves-unkillable-programs.md), and [old mappings](bugs/killed-node-stale-mapping.md) |
| P52, a full volume | [`EIO` in place of `ENOSPC`](bugs/full-volume-gives-eio.md) |
| P53, a full store | [Late nodes use up the reserve](bugs/many-late-nodes-eat-reserve.md) |
| P59, `SEEK_END` | [A hidden end is seen](bugs/hidden-end-is-seen.md) |
| P63, a frozen machine | [A large cache stays old for as long as its purge takes](bugs/frozen-machine-stale-mapping.md) |
| P64, a starved program | [It holds up other nodes](bugs/starved-caller-holds-up-other-nodes.md), and [their appends](bugs/starved-reader-holds-up-appends.md) |
| P73, no healthy node is fenced | [A page that stays locked](bugs/long-locked-page-fences-node.md), [a starved program](bugs/event-loop-waits-for-starved-program.md), and [many members that leave](bugs/overlapping-faults-fence-nodes.md) |
| P79, a bad link is one failure | [Links that are not graded](bugs/poor-links-are-not-graded.md) |
| P82, the disk is away | [An append gets `SIGXFSZ`](bugs/hidden-end-kills-appender.md) |
| P89, no daemon ends by itself | [One abort of the store, not traced](bugs/untraced-failures.md) |

Three more are not in that table only because their saved exceptions cover an open bug: P24 ([torn long appends](bugs/uncounted-append-is-torn.md)), P44 ([a failed append that shows late](bugs/failed-write-is-seen-late.md)),
and P84 ([a master's death without etcd](bugs/dead-master-stays-without-etcd.md)).

The record agreed with what the README then said of its four promises. The first (P1) was kept in 52 runs with a trace of lock modes, and the fourth (P5) in 20. The second (P2 and P3) was broken
only in ways that it names. The third (P4 and P13) was kept in 82 runs, but has the exceptions above.

### Seeds that had shown bugs

These are not in the totals. A seed does not fix the scheduling, so a clean run says less than a bug's own script does.

| Seed | What it had shown | Now |
|---|---|---|
| 10759713 | [An old end on a paused node](bugs/stuck-purge-leaves-old-ends.md) | Clean |
| 56848333 | [`EIO` after 15 s](bugs/early-eio-in-outage.md#a-second-outage-soon-after-the-first) | Clean, and so were three more runs |
| 56848373 | [A full store that `status` missed](bugs/status-misses-full-store.md) | The load still fills the store's host, so the recorder still reports `ENOSPC`. This time the cluster recovered, and the read-backs and `fsck` were clean. The recorder does not judge that warning |

In the first run of 56848333, something took 34.6 s while a paused node could not be fenced, which the recorder excuses. A clean run's record is not kept, so the three more were made to find it.
One of them had a step of 35.9 s, and that was two calls: a page fault that failed after 25 s, and the read with which the recorder then tests its handle. That the first was the same is a guess.

## At b8222f7

Thirty-five runs drew everything from a fresh seed. Fourteen were aimed at files, punches and logs under fencings, crashes, absent masters and a full volume, eight at names, rights and locks, and six at a full store.
Two ran at once, on four cores, with a release build.
The longest call took 0.9 s with no fault, 7.7 s on a bystander of one fault, and 25.1 s in all. Four of 91,621 histories were too tangled to decide. Every violation was read, but for repeats of the lock on a directory.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [`sendfile` stops at an old end on a paused node](bugs/stuck-purge-leaves-old-ends.md) | P3, P20 | 1 | 10759713 |
| [A store to a pinned page is merged late](bugs/late-store-is-merged-late.md), and so outlives a truncate | P2, P3; and P6, P16, P38, P40 to P42, P45 and P48, since a fault had come before | 1 | 6575811 |
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | P14; and P52, by the fault that happened to be under way | 1 | 6575811 |
| [A punch's edge is not zeroed at one instant](bugs/punch-edge-is-not-atomic.md) | P25, P37 | 2 | 10759726 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 4 | 10759714 |
| [A node whose three processes are killed cannot exit](bugs/killed-node-leaves-unkillable-programs.md) | P13, P49 | 1 | 10759735 |

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 9349bc0

Every run drew everything from a fresh seed, and no call was left out. Six ran at once on 16 cores, for six minutes, with a build of the dev profile. A build of the whole project shared the machine for the first minutes.
The longest call took 1.2 s with no fault, 5.6 s on a bystander of one fault, and 27.8 s in all. Every kind of violation was read. No run filled the store on purpose, so P53 was not checked.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **A new case:** [a paused node gives `EIO` after 15 s](bugs/early-eio-in-outage.md#a-second-outage-soon-after-the-first), just after another outage | P14 | 1 | 56848333 |
| **New:** [`status` says that all is well while the store counts as full](bugs/status-misses-full-store.md) | P37 and P81, as explained below | 1 | 56848373 |
| [A store to a pinned page is seen late](bugs/late-store-is-merged-late.md), though within 0.13 s | P3, P25 | 1 | 56848339 |
| [An old page 3 ms after a frozen machine wakes](bugs/frozen-machine-stale-mapping.md) | P3, P6 | 1 | 56848344 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 8 | 56848328 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 4 | 56848334 |
| [`FIONREAD` during a truncate](bugs/fionread-beside-truncate.md) | P19, P37 | 1 | 56848348 |

With the seed 56848373, the load itself filled the store's small host, up to the room that nodes keep for their journals. The recorder did not expect that, so it counted each `ENOSPC` as impossible, and the cluster as not recovered.
The errors are as [documented](../docs/block-store.md#when-its-own-disk-fills), but nothing told the operator their cause. That run is the only violation of P81, and it ended without its read-backs and `fsck`.

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 73c1b25

Every run drew everything from a fresh seed. Two ran at once, on four cores, with a build of the dev profile. The longest call took 3.0 s with no fault, 6.0 s on a bystander of one fault, and 25.7 s in all.
No violation showed a new bug. So few runs say little about the bugs that b241d8f showed once or twice.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 4 | 99367364 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 52889053 |

## At b241d8f

Forty-five runs drew everything from a fresh seed. Thirteen were aimed at fencings, crashes, absent masters and a full volume. Three ran at once, on eight cores, with a release build.
The longest call took 0.7 s with no fault, 7.6 s on a bystander of one fault, and 27.8 s in all.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [`FIONREAD` on two nodes disagrees during a write](bugs/fionread-beside-growth.md) | P19, P37 | 1 | 2715292 |
| [A store to a pinned page is seen late](bugs/late-store-is-merged-late.md) | P3, P25 | 1 | 2715305 |
| [A punch's edge is not zeroed at one instant](bugs/punch-edge-is-not-atomic.md) | P25, P37 | 1 | 2715283 |
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | P14, P19 | 2 | 2715289 |
| [A write through an `io_uring` gives `EAGAIN`](bugs/ring-write-gives-eagain.md) | P37 | 29 | 2715277 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 11 | 2715267 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 4 | 2715284 |
| [`FIONREAD` during a truncate](bugs/fionread-beside-truncate.md) | P19, P37 | 1 | 2715303 |

No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 591b74a

Every run drew everything from a fresh seed, and no call was left out. Eleven ran at once on 32 cores, for seven minutes, with a release build.
The longest call took 3.0 s with no fault, 6.1 s on a bystander of one fault, and 25.1 s in all. Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [a read gives `EIO` beside a `chown`](bugs/read-behind-chown-gives-eio.md) | P14, P46 | 1 | 54642626 |
| **New:** [`symlink` gives `ESTALE`](bugs/symlink-gives-estale.md) | P37 | 1 | 54642654 |
| [A store to a pinned page is seen late](bugs/late-store-is-merged-late.md) | P2, P3, P25; and P6, P16, P38, P40 to P42, P45 and P48, as explained below | 2 | 54642702 |
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | P14; and P112, by the fault that happened to be under way | 1 | 54642698 |
| [A write through an `io_uring` gives `EAGAIN`](bugs/ring-write-gives-eagain.md) | P37; and P19 in one run | 46 | 54642611 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 16 | 54642609 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 3 | 54642632 |
| [`FIONREAD` gives zero](bugs/dead-mount-gives-false-fionread.md), on a live node that had no lease or had just rejoined | P19, P37 | 2 | 54642672 |
| [`FIONREAD` during a truncate](bugs/fionread-beside-truncate.md) | P19, P37 | 1 | 54642632 |

The recorder counts a stale read after a fault against every promise about a loss too. Neither late store was lost: each was read back within 35 ms of its call's return.
No run showed a wrong lock from `SEEK_END`, conflicting modes, a synced `write` lost, a call of over 30 s, a panic or an unclean `fsck`.

## At e137ff3

Every run drew everything from a fresh seed. Two ran at once, on four cores. No violation showed a new bug.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A late store that is overwritten](bugs/overwritten-late-store-gives-eio.md) was lost, and the `close` said so | P2, P3, P14, P25 | 1 | 28006242 |
| [A write through an `io_uring` gives `EAGAIN`](bugs/ring-write-gives-eagain.md) | P37 | 5 | 28006241 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 2 | 28006245 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 28006242 |

## At deb9a2b

Eleven runs drew everything from a fresh seed. Ten were aimed at appends, sizes, outages and a full volume, and left out locks on directories and `exec`. Two ran at once, on four cores, with a build of the dev profile.
The longest call took 1.0 s with no fault, 6.0 s on a bystander of one fault, and 25.0 s in all. Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A write through an `io_uring` gives `EAGAIN`](bugs/ring-write-gives-eagain.md). No run showed it before [the cure for a reused entry](bugs/reused-ring-entry-overwrites-append.md), and now it needs no fault | P37 | 13 | 18721911 |
| **New:** [`FIONREAD` on a dead mount](bugs/dead-mount-gives-false-fionread.md), which d1a19aa has too | P19, P37 | 2 | 18721912 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 3 | 18721921 |

## At d1a19aa

Twenty runs drew everything from a fresh seed. Twenty were aimed at the calls and faults behind known bugs, and left out the calls that show the four commonest. Two ran at once, on four cores.
The longest call took 0.8 s with no fault, 6.0 s on a bystander of one fault, and 27.3 s in all. Every kind of violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [`mkdir` gives `ESTALE`](bugs/mkdir-gives-estale.md) | P37 | 1 | 81915829 |
| [A rename gives `ESTALE` as its node is fenced](bugs/fenced-rename-gives-estale.md) | P37 | 1 | 81915801 |
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | P14; and P17, P49, P51 and P74, by the fault that happened to be under way | 2 | 81915821 |
| [Old data once a node's three processes are killed](bugs/killed-node-stale-mapping.md) | P3, P6, P20, P49 | 1 | 81915798 |
| [A lock from `SEEK_END`](bugs/lock-from-end-two-holders.md) | P30 | 7 | 81915814 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 4 | 81915819 |
| [`FIONREAD` gives an old size](bugs/fionread-gives-old-size.md) | P19, P37 | 4 | 81915815 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 81915826 |

None of these three checks showed conflicting modes, a synced `write` lost, a healthy node fenced, a call of over 30 s, a panic or an unclean `fsck`.

## At 7b25525

Every run drew everything from a fresh seed, and no call was left out. Eleven ran at once on 32 cores, for seven minutes. No run filled the store, so P53 was not checked.
One of 176,656 histories was too tangled to decide. The longest call took 3.0 s with no fault, and 25.3 s in all. No violation showed a new bug.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| [A late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | P14, P19, P52 | 3 | 17107051 |
| The same, where the pinned store was lost and the `close` said so | P2, P3, P25 | 1 of those | 17107078 |
| [Old data once a node's three processes are killed](bugs/killed-node-stale-mapping.md) | P3, P6, P49 | 1 | 17107161 |
| [Such a node cannot exit](bugs/killed-node-leaves-unkillable-programs.md) | P13, P49 | 1 | 17107152 |
| [An old end just after a frozen machine wakes](bugs/frozen-machine-stale-mapping.md) | P3, P6 | 2 | 17107082 |
| [A lock from `SEEK_END`](bugs/lock-from-end-two-holders.md) | P30 | 24 | 17107054 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 17 | 17107061 |
| [`FIONREAD` gives an old size](bugs/fionread-gives-old-size.md) | P19, P37 | 18 | 17107064 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 6 | 17107049 |
| [Writing a frame of 6 MB took 11.3 s, on a volume that was kept full](bugs/full-volume-gives-eio.md) | P17, P52 | 1 | 17107117 |

The last row has since been traced. The recorder times all of a frame's writes as one call, and holds it to the 10 s of P17, which does not cover a full volume.
It is the only violation of P17. No run showed conflicting modes, a synced `write` lost, a healthy node fenced, a panic or an unclean `fsck`.
The bugs that the check before it found are still open, though these runs met only one of them.

## At a180fcd

Of the runs, 27 drew everything from a fresh seed, and 19 of those were clean. The other 57 were aimed at the calls and faults behind known bugs and recent fixes,
and left out the calls that show the four commonest bugs. Two ran at once, on six cores of a crowded machine. Three of 158,539 histories were too tangled to decide.
The longest call took 1.5 s with no fault, 6.0 s on a bystander of one fault, and 27.5 s in all. Every violation was read.

| Bug | Promises that it broke | Runs | A seed |
|---|---|---|---|
| **New:** [readers pass a host lock round, and are fenced](bugs/readers-pass-host-lock-round.md) | P73, P80 | 1 | 25944063 |
| **New:** [a punch brings a mapping's old bytes back](bugs/lent-page-brings-old-bytes-back.md) | P25, P37 | 1 | 25944056 |
| **New:** [a late store that is overwritten gives `EIO`](bugs/overwritten-late-store-gives-eio.md) | P14, P19; and P17, P49 to P53, P79 and P112, by the fault that happened to be under way | 7 | 99580046 |
| [A store to a pinned page is seen late](bugs/late-store-is-merged-late.md) | P3, P25; and P2, P6, P16, P38, P40 to P42, P45 and P48, as explained below | 2 | 25944036 |
| [`sendfile` keeps an old end once a node's three processes are killed](bugs/killed-node-stale-mapping.md) | P3, P6, P20, P49 | 1 | 25944048 |
| [A punch's edge is not zeroed at one instant](bugs/punch-edge-is-not-atomic.md) | P25, P37 | 1 | 99580057 |
| [A lock from `SEEK_END`](bugs/lock-from-end-two-holders.md) | P30 | 5 | 99580049 |
| [A lock on a directory](bugs/directory-lock-two-holders.md) | P30 | 3 | 99580054 |
| [`FIONREAD` gives an old size](bugs/fionread-gives-old-size.md) | P19, P37 | 7 | 99580045 |
| [A refused writer refuses an `exec`](bugs/refused-writer-refuses-exec.md) | P34, P37 | 1 | 99580066 |

The recorder cannot tell a stale read from a loss once there has been a fault, so it counts such a read against every promise about either. Eight promises are broken for that reason alone.
In one of those two runs the store was seen within 0.2 s, and in the other the file was truncated 14 ms after it.

The first two new bugs show at 5eb8357 too. The third came with [a fix](bugs/pinned-page-loses-store.md), in place of a silent loss.
No run showed conflicting modes, a synced change lost, a call of over 30 s, a panic or an unclean `fsck`.

## After the testers' mends of notes, promised room and long appends

A model ran `check` for 11 minutes on four crowded cores: 25 runs, 1.47 million calls and 125 faults. Besides listed bugs, it found these.

| Violation | Runs | Verdict |
|---|---|---|
| A ring's read goes past the end | 3 | [A new bug](bugs/ring-read-repeats-files-end.md), which 0.7.0 has too |
| A ring's write gives `ECANCELED` | 2 | Not explained |
| In `twin`, a `close` gives `EIO` | 1 | Not explained by one rerun, which passed |
| A node that was cut off and fenced works 7.9 s after the healing | 1 | Not explained; the machine was overloaded |
