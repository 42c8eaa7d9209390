+++
topic = "speed"
+++

# Earlier measurements

**None of these figures is of the present code.** Each is true only of the commit that it names, and [later fixes](what-the-fixes-cost.md) have made Glockworks much slower.
They are kept because most of them have not been measured since. [performance.md](../docs/performance.md) has the present figures, and describes the workloads.
`git show b8222f7:docs/performance.md` has every run behind the summaries here.

Times are in ms unless a row says otherwise. *Share* is the slowest node's work over the mean, and *missed* tasks were never started.

## Against the targets, at 7c17cbc

One virtual machine with 32 AMD EPYC cores and Linux 6.18 ran 96 nodes and their load. Release builds of the baseline, 9095360, and of 7c17cbc took turns three times.
*Local* is the same load on a plain directory of the same disk. Baseline, local and the ratios are medians, and a longest wait is judged by the worst run.
The machine's host was busy during the first turn, which is judged like the others. † marks a run that missed tasks, and so cannot meet a target. No run had a wrong answer or a hang.

| | [Baseline](baseline.md) | 7c17cbc: three runs | Local | Must reach | Aim | Result |
|---|---|---|---|---|---|---|
| The peak: tasks/s | 1,054† | 1,652†, 1,996, 2,003 | 2,000 | none missed | | **Missed** in the first run |
| The peak: p99, ms | 8,578† | 12,231†, 332, 255 | 806 | half of local, 250 at most | 25 | **Missed** in every run |
| A master killed: longest wait, s | | 3.4, 0.94, 3.7 | | 10 | 3 | Met; aim missed |
| A node killed: longest wait, s | | 8.1†, 2.7, 2.7 | | 10 | 3 | **Missed:** the first run missed 179 tasks |
| The busiest host killed: longest wait, s | | 12.6†, 5.5, 7.2 | | 10 | 3 | **Missed** in the first run, which also missed 3,197 tasks |
| `render`: tasks/s | 653 | 1,505, 2,478, 2,276 | 3,671 | 1.5 x local | 3 x | **Missed:** 0.62 x |
| `hotdir`: creates/s | 8,383 | 19,880, 27,627, 25,837 | 38,520 | 1 x local | 5 x | **Missed:** 0.67 x |
| `append`: lines/s | 19,089 | 24,899, 44,033, 40,927 | 681,974 | 0.15 x local | 0.5 x | **Missed:** 0.060 x |
| Slowest node's share, `hotdir` | 0.99 | 0.86, 0.90, 0.93 | 0.34 | 0.5 | 0.9 | Met; aim met by the median, but not by the first run |
| Slowest node's share, `append` | 0.98 | 0.97, 0.97, 0.97 | 0.63 | 0.5 | 0.9 | Aim met |
| `counter`: longest wait, s | | 0.66, 0.52, 0.55 | 0.0022 | 1 | 0.25 | Met; aim missed |
| `texture`: reads/s | | 81,265, 115,023, 108,402 | 1,917,911 | 3 x the best peer | 10 x | Met: 5.7 x; aim missed |
| One node writes a stream: MiB/s | | 676, 944, 811 | 1,628 | 0.5 x local | 0.8 x | **Missed,** narrowly: 0.498 x |
| Another reads it, cold: MiB/s | | 812, 1,134, 855 | 2,354 | 0.5 x local | 0.8 x | **Missed:** 0.36 x |
| A hot inode, from 8 to 96 nodes | | rises four- to fivefold | | no fall | | Met |
| Unpacking a tree: s | 9.9 | 11.3, 8.2, 8.8 | | no slower | | Met: faster than the baseline's turn before it, each time |
| `find` in it: s | 1.17 | 1.62, 1.02, 1.37 | | no slower | | **Missed** by the median, 17% slower; the ranges overlap |
| `rm -r` of it: s | 2.93 | 3.84, 2.22, 2.58 | | no slower | | Met: faster than the baseline's turn before it, each time |

The best peer is MooseFS 3 at 19,000 reads/s. That figure came with the load, and was not measured again beside ours.

The peak lasted 30 s. For the failures it lasted 20 s, and one process was killed after 8. The longest wait is that of the whole run, so it includes queueing behind the backlog.
On a quiet host a task took 11.7 ms of processor time: 7.5 in the nodes, 1.6 in the store, 0.4 in the masters, and the rest in the load itself. The journal has
[where the time went](where-the-main-jobs-time-goes.md), and [what was done about it](carrying-the-peak.md).

## The full volume, at 4aadbd8 and d1d24f3

30 million files on 40 TiB, with 96 nodes at `--node-memory 256M` on one machine. **The size of the volume made no difference that could be told from
the noise, but the noise was large:** the cluster had 14 cores, shared with other work at a load of 60 to 260, so the rate on an empty volume itself ranged from 366 to 737 tasks/s.
Only ratios mean anything. The builds had no link-time optimisation, and the store no real-time priority in most runs. [The journal](thirty-million-files.md) has what broke.

`glockworks bench populate` made the files in 2,208 s, on 23 GB of the host's disk. Rates are of `render` flat out, from 384 processes. The p99 is of 4,000 processes at 300 tasks a second.
Runs lasted 8 to 15 s.

| | Must reach | Each run | Result |
|---|---|---|---|
| Tasks/s, full : empty, taking turns, `4aadbd8` | 0.8 | 906 : 689, 824 : 718, **228 : 366** | Median 1.15; worst 0.62 |
| The same, `d1d24f3` | 0.8 | 706 : 737, 512 : 379, **475 : 679** | Median 0.96; worst 0.70 |
| Both at once on the same cores, so with the same noise, `d1d24f3` | 0.8 | 224 : 209 (cold), 276 : 275 | Met: 1.08, 1.01 |
| 90% full and fragmented : empty, both at once, with the change of `51506cd` | 0.8 | 166 : 177, 171 : 191, 166 : 159 | Met: 0.94, 0.89, 1.04 |
| p99 in ms, with : without one `tar` of the tree | 2 | 129 : 163, 150 : 115, 675 : 460, 125 : 129 | Met: 1.47 at worst |
| The same, with 24 `find`s at once on that node | 2 | 141 : 102, 184 : 115 | Met: 1.61 at worst |
| A node's peak resident memory, MiB | 320 | Rendering 50; populating 175; scanning and streaming 260; scanning and rendering 270 | Met |
| Starting and mounting all 96, s, full : empty | no longer | 3.1 : 2.9, 3.0 : 3.4, **4.7 : 3.0**, 2.3 : 3.6 | Level by the medians, 3.1 : 3.2 |
| From `kill -9` until another node lists the victim's 2,000 new files, s | no longer | 2.17 to 2.23 : 2.15 to 2.19 | Level: it is the 2 s lease |
| Mounting the victim again, s | no longer | 0.22 to 0.45 : 0.22 to 0.42 | Level |
| fsck, with the store's files out of the page cache | 600 s, 4 GiB | 65 s, 745 MiB; 51 s, 756 MiB | Met |

No run had a wrong answer, an error or a hang; one on the empty volume missed 8 tasks. The `tar`s ran only for as long as the measurement, and would need
about 80 minutes. The `find`s went through 29 million files in 43 minutes and read those over 1 KiB. They left out the directory of a million, which `find` takes
in an order that defeats prefetching: 1,400 files a second from a cold disk.

The 30 million files are nearly all empty, so that volume is full of names, not of data. The fragmented one had 32 GiB, filled with 475,000 files of 4 to 128 KiB of which
11% were then deleted at random; there the library had 1,024 textures.

## On separate machines, at 820beb8

**On a network with a round trip of 2 to 3 ms, the main job stopped at about 730 tasks a second, with 48 nodes or 96, so it missed the
farm's peak of 2,000.** Even at 500 a second the p99 on 96 nodes was 446 and 783 ms. No run had a wrong answer, an error or a hang, and both volumes were clean afterwards.

Commit `820beb8`, built without link-time optimisation, with TLS and default settings, started as in [deployment.md](../docs/deployment.md#on-separate-machines)
but without systemd. Each role had a virtual machine of its own, with Linux 7.3: 8 cores for the store, 2 for each of three masters, 1 for each
of three members of etcd, and 2 for each node. One more node made the library, and checked each run once it was over.

**The network:** an idle round trip to the store took 1.9 to 2.8 ms, and one connection carried 171 to 215 MB/s. The store sent at most about 650 MB/s
in all. The network is a tunnel that uses the machines' own cores, and a few machines lost up to half their time to other tenants, so speeds vary.
The library was cut to 256 textures (64 MiB), and every run began with cold caches. Each figure is one run; times are in ms.

With `defer`, tasks on a schedule for 15 s, and 42 processes on each node. The peak is 21 tasks a second for each node.

| Nodes | Offered | Per second | p50 | p99 | Max | Share | Missed |
|---|---|---|---|---|---|---|---|
| 4 | 41 | 42.7 | 93.2 | 240 | 374 | 0.93 | 0 |
| 4 | 83 | 82.7 | 98.9 | 332 | 408 | 0.98 | 0 |
| 16 | 166 | 168 | 93.2 | 342 | 655 | 0.88 | 0 |
| 16 | 333 | 320 | 122 | 716 | 1,414 | 0.87 | 0 |
| 48 | 500 | 492 | 145 | 533 | 991 | 0.81 | 0 |
| 48 | 1,000 | 685 | 2,630 | 9,374 | 14,604 | 0.90 | **2,570** |
| 96 | 500 | 491 | 118 | 446 | 935 | 0.77 | 0 |
| 96 | 500 | 494 | 137 | 783 | 1,294 | 0.73 | 0 |
| 96 | 1,000 | 735 | 2,874 | 9,374 | 13,365 | 0.76 | **1,171** |
| 96 | 1,000 | 655 | 3,534 | 10,243 | 13,766 | 0.74 | **1,375** |
| 96 | 2,000 | 731 | 6,383 | 13,766 | 16,437 | 0.69 | **14,277** |

At saturation, with 4 processes on each node (`counter`: 1). `render` ran for 8 s and the others for 4.

| Workload | Nodes | `defer`: per second | p99 | Max | Share | `bounce`: per second | p99 | Max | Share |
|---|---|---|---|---|---|---|---|---|---|
| `render` | 4 | 81.4 | 502 | 636 | 0.81 | 79.5 | 474 | 806 | 0.93 |
| | 16 | 299 | 675 | 1,639 | 0.66 | 50.4 | 4,750 | 5,190 | 0.48 |
| | 48 | 730 | 881 | 1,256 | 0.80 | 68.5 | 8,836 | 10,243 | 0.18 |
| | 96 | 713; 738 | 1,739; 1,591 | 2,337; 2,407 | 0.62; 0.67 | 43.9 | 13,766 | 14,179 | 0.00 |
| `hotdir` | 4 | 480 | 75.8 | 111 | 0.77 | 713 | 262 | 533 | 0.42 |
| | 16 | 1,558 | 80.4 | 137 | 0.65 | 445 | 1,083 | 2,960 | 0.07 |
| | 48 | 4,150 | 93.2 | 179 | 0.71 | 466 | 3,049 | 5,190 | 0.05 |
| | 96 | 4,450; 4,263 | 207; 141 | 385; 226 | 0.51; 0.67 | 383 | 5,841 | 6,772 | 0.06 |
| `append` | 4 | 790 | 56.4 | 73.6 | 0.84 | 10,501 | 8.25 | 363 | 0.92 |
| | 16 | 2,075 | 69.3 | 90.5 | 0.80 | 9,165 | 8.76 | 1,844 | 0.38 |
| | 48 | 4,726 | 96.0 | 145 | 0.74 | 6,771 | 1,844 | 4,892 | 0.01 |
| | 96 | 10,511; 11,548 | 90.5; 80.4 | 201; 173 | 0.56; 0.65 | 6,372 | 3,140 | 6,575 | 0.00 |
| `counter` | 4 | 363 | 75.8 | 163 | 0.73 | 315 | 133 | 278 | 0.95 |
| | 16 | 375 | 397 | 421 | 0.75 | 285 | 618 | 963 | 0.79 |
| | 48 | 361 | 1,184 | 1,184 | 0.66 | 269 | 1,639 | 4,097 | 0.04 |
| | 96 | 334 | 2,015 | 2,015 | 0.57 | 260 | 4,097 | 4,477 | 0.00 |
| `texture` | 4 | 121,526 | 0.58 | 67.3 | 0.65 | 92,996 | 1.11 | 105 | 0.69 |
| | 16 | 291,577 | 4.71 | 129 | 0.59 | 289,728 | 4.71 | 111 | 0.73 |
| | 48 | 33,841 | 41.9 | 207 | 0.67 | 27,655 | 45.8 | 179 | 0.48 |
| | 96 | 15,960 | 108 | 421 | 0.77 | 16,331 | 111 | 385 | 0.80 |

`bounce` has since come to [defer a lock whose round takes 3 s](bugs/bounce-gives-eio.md). From 48 nodes on, `texture` measures the store's link: in 4 s the nodes had not yet read the library. `bounce` appends only to a cache, and
with 96 nodes it starved some of them in every workload that writes. With `defer`, `counter` misses its longest wait of 1 s from 48 nodes on.

**What limits `render`** seems to be the way to the store. In two more runs on 48 nodes, at 501 and 745 tasks a second, a bare round trip to its machine
rose from about 3.5 ms to as much as 5 and 7, while none of the store's threads was over 55% busy. At `0c6827b` a task made [about 55 round trips in a
row](round-trips-on-separate-machines.md), and those in the output directory go one at a time on each node. A faster network has not been tried.

**Fewer round trips.** `54da856` and `820beb8` took turns on 16 nodes, at 166 tasks a second for 10 s, with 1,024 textures.

| | p50 | p99 |
|---|---|---|
| `54da856` | 137, 141, 129 | 760, 600, 806 |
| `820beb8` | 102, 90.5, 105 | 408, 385, 446 |

## Against GFS2 and OCFS2, at 118dbb6

**The target was missed.** It was to be ahead on every workload that writes, and five times ahead on `render`, `hotdir` and
`append`. Glockworks was ahead of OCFS2 on all five by the means, but of GFS2 clearly only on `hotdir`. It alone gave right answers throughout
and starved no node, and on all that write its longest waits were the shortest of those that finished.

| Per second, mean of two runs | Glockworks `118dbb6` | GFS2 | OCFS2 | Against GFS2 | Against OCFS2 |
|---|---|---|---|---|---|
| `render` | 4.2 | 4.05, a node starved | 1.0, every process hung | Level; **missed** | 4.2 x; **missed** |
| `hotdir` | 106 | 25.7 | 3.7 | 4.1 x; **missed** | 29 x |
| `append` | 221 | 448 and 2,430, lines lost | 108, lines lost | **Lost:** 0.49 and 0.09 x | 2.1 x; **missed** |
| `counter` | 114 | 569 | 17 | **Lost:** 0.20 x | 6.6 x |
| `texture` | 2,673 | 11,345 | 1,749 | **Lost:** 0.24 x | 1.5 x |

Eight QEMU guests with one **emulated** processor and 2 GiB each ran Linux 6.12, on one 4 GiB iSCSI disk (tgt), new for each turn. So the figures
compare only with each other, and say little of real machines; [the journal](fencing-on-a-san.md#against-gfs2-and-ocfs2) has what was seen of the limit. The
guests had ten cores set aside, but **the host was busy** with other work, at a load of 25 to 280, and shared its disk. The file systems took turns.

Glockworks used the disk [directly](../docs/san.md), with `"weak-reservations"`, TLS and default settings, and was built without link-time optimisation. Three of the
guests also ran a master, and a fourth ran etcd. The others were mounted with `noatime`. Each run had 32 processes (`counter`: 8) and 256 textures, and lasted
20 s. An append to a hot log is durable when it returns on Glockworks, and only cached on the others.

## The lock service, at 96fb1bd and 28623f9

With 1,000 clients on separate machines, three masters of 5 million locks each carried 200,000 requests/s, at a median of 19 to 31 ms
and a longest wait of 1.9 to 5.3 s. Killing one at 50,000/s cost 2.7 to 3.3 s. Plan on a master, with two cores, for every 35,000 requests/s
at that size. With everything on one machine of 8 cores, a master's death cost 2.5 to 5.4 s, and 9 s on starved cores, which **misses the aim of 3**.
[The journal](a-thousand-nodes.md) has those runs. The figures below are for 96 clients.

96 clients and 3 masters with TLS, three runs each. The idle machine ran `96fb1bd`. The busy one, whose
32 cores were 94 to 99% taken by other work, ran `28623f9`. [The journal](measuring-the-locks.md)
has the method.

| | Target | Idle machine | Busy machine |
|---|---|---|---|
| Requests/s at saturation | 200,000 | 384,000, 421,000, 499,000 | 255,000, 300,000, 278,000 |
| At 20,000/s with no rival: median | | 0.30, 0.33, 0.23 ms | 0.50, 0.39, 0.37 ms |
| The same: p99 | 10 bare round trips | **missed:** 1.05, 2.49, 0.67 ms | **missed:** 16.8, 3.9, 5.7 ms |
| A bare round trip in those runs: median | | 0.043, 0.145, 0.034 ms | 0.057, 0.058, 0.048 ms |
| The same: p99 | | 0.31, 1.27, 0.27 ms | 1.2, 0.8, 1.2 ms |
| Killing a master that has 500,000 locks, at 20,000/s: longest wait | 5 s | 0.46, 0.51, 0.39 s | 0.85, 0.32, 0.95 s |
| The same: failures and conflicts | 0 | 0 | 0 |
| A master's memory for a lock with one holder | 300 bytes | 112, 117, 115 bytes | 115, 112, 116 bytes |

On the idle machine the p99 is 24, 17 and 20 times the median bare round trip, which is how we read the
target. It is 3.4, 2.0 and 2.5 times the bare round trip's own p99.

## Beside CephFS, at release 0.4.0

16 mounts, 128 processes and the Ceph of `up --disk ceph`, with three OSDs and three copies, shared one quiet machine of 32 cores and its one disk. The build was release 0.4.0.
CephFS had the same OSDs and settings, one metadata server, and its FUSE client. Its kernel client is faster, and could not be tried. The two ran in turn, for 10 s at each rate, with a library of 256 MiB.

| | Glockworks on RBD | CephFS |
|---|---|---|
| Flat out: tasks/s | 255, 294, 268 | 171, 185, 188 |
| Flat out: p99, s | 1.5, 1.8, 2.1 | 1.1, 1.3, 1.1 |
| At 100 tasks/s: median, ms | 63, 62, 65 | 226, 207, 213 |
| At 100 tasks/s: p99, ms | 783, 1,256, 1,083 | 549, 517, 565 |
| Wrong answers | None | 650 to 2,918 in each run, before the check was cut short |

That is 1.4 times CephFS's rate by the medians, where the aim was twice, and our p99 is longer. CephFS does not promise coherent mappings.

## What ACLs cost a render task, at release 0.6.0

The kernel asks the daemon for an inode's list whenever it judges anybody but the owner afresh, whether or not there is one. Linux 7.3 asks about the mount's top folder in every walk.

| Who runs a render task | Its requests to the daemon | Of those, about lists |
|---|---|---|
| The owner of the folders and files | 88 | 0 |
| The owner of only the top folder | 109 | 21 |
| Anybody else | 142 | 57 |

## SAN devices that have been tried

No hardware array, and no Fibre Channel. All of these are software targets, used from emulated machines.
Only the tests of `make test` have run on the present code. The rest are of earlier commits.

| Device | What ran on it |
|---|---|
| The Linux 6.12 SCSI target over iSCSI, with 512-byte and 4 KiB sectors | The conformance tests, with `"reservations"`; and with 512-byte sectors, [a whole cluster under faults](checking-the-san-from-outside.md) |
| The same, through dm-multipath with two paths each | The same. No path failed during them; that is tested only on a model |
| The Linux 7.3 NVMe target over its loop transport | The conformance tests, with `"weak-reservations"`, since it cannot persist. No whole cluster |
| tgt 1.0.85 over iSCSI, which can neither abort nor persist | Whole clusters: [faults under load](fencing-on-a-san.md#trials), and [the comparison](earlier-measurements.md#against-gfs2-and-ocfs2-at-118dbb6) |
| Loop devices, with both sector sizes | The conformance tests of transfers, and the refusal |

No real power controller has been driven. `"agent"` ran under load with a script that powers an emulated machine off.

`make test` runs the conformance tests on the block store, loop devices and a model of an array. To run them on a
spare volume of your own array, see `crates/disk/tests/real_device.rs`.

## Overload and size, at release 0.5.0 and before

The figures are of release 0.5.0 or earlier commits: f5e8b610, unless another is named.

Freezing the busiest host cost 10.1 s in one run.

Offered eight times the peak for 10 s, one run of c27a177c did 1,836 tasks a second, with no error. Flat out, that machine had just done 1,936.

1,000 mounts came up on the machine in 9.7 s. With one process on each, `hotdir` made 20,486 creates a second, at 1.13 ms each.
In two runs of 0ff394b5, an idle one cost 0.15% of a core. At the same total rate, a task, a create and an append cost 1.9, 2.6 and 2.2 times what they do on 96 nodes. When a quarter were killed at once, the longest task took 4.0 s.

## Streaming, before release 0.5.0

One file of 3,000 MiB, by `fio --bs=1M --end_fsync=1`, twice, in a build of about commit 01ce14b6 without guidance.

| MiB/s | One node | The store's own disk |
|---|---|---|
| Writing | 1,225 and 1,136 | 2,240 and 2,308 |
| Reading, on another node | 1,291 and 1,171 | 2,216 and 2,381 |
