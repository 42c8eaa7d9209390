+++
topic = "proof"
about = "an independent attack on two groups of fixes"
+++

# Attacking the masters' notes and the splices

A model that had written none of the code read [the notes](noting-the-disks-marks.md) and [the splices](splicing-write-backs.md) against the manual. It then ran throwaway scripts on real clusters, with the release build of a2169451, on Linux 7.3 and four cores.
Each row is one run unless it says otherwise. No script became a test.

**It found three bugs of the notes, an older hang, and none in the splices.**

## The notes

"Crash" means that every process is killed. A node syncs a counter ten times a second.

| Attack | Result |
|---|---|
| Twelve crashes with the right disk. Each file of notes is missing, empty, cut, noise, torn, stale, another master's, too long or sound, and the processes start in a random order | Mounted each time, with the last sync |
| A copy that is 10 s old, with etcd paused. Only one master of three has its notes, or one was down for the last 13 s | Refused |
| The masters' disks are full, and later have room | Each logs it, and work goes on. A copy from after that is refused. `status` shows those masters as up |
| `format --force` beside the old notes | Mounted |
| The masters are away while the node syncs, or those with notes start late | [**Believed beyond the stated 5 s**](bugs/unnoted-disk-goes-back-far.md) |
| The copy starts five times before a node joins | [**Believed beyond the stated 1.5 s**](bugs/restarted-store-outruns-notes.md) |
| The manual's steps for a damaged log | [**Refused as an old copy**](bugs/notes-refuse-skipped-log.md) |
| Only a master that was down before the crash comes back | [**The node never mounts**](bugs/lone-master-never-ends-bridge.md) |

## The splices

On each of two nodes, one process stored rising counters to 600 mapped pages without a pause, while another called `msync`. So pages changed during their write-backs.
A third node checked that no page was older than the last confirmed sync. Each run lasted 12 to 25 s, and ended with a restart, `scrub` and `fsck`.

| Fault, six or seven times | Files | Syncs | Failed syncs | Reads of a whole file |
|---|---|---|---|---|
| None | One | 1,513 | 0 | 38 |
| A daemon pauses for 0.3 to 3.5 s | Two | 2,024 | 1 | 46 |
| The same | One | 1,807 | 0 | 38 |
| A daemon is killed | Two | 2,718 | 13 | 118 |
| The store is killed | One | 1,505 | 0 | 36 |
| A daemon's limit on descriptors falls to 90 or less for 1 s | One | 591 | 22 | 52 |

No read was wrong or failed, and no checksum was. The failed syncs were not traced, so some may be false errors.

Three nodes, each with a writable page, also made 108 appends of up to 1 MiB: aligned or not, in 256 segments, and by `O_APPEND` or `RWF_APPEND`. All were whole.

## A wrong guess

The daemon asks `splice` for 257 pages, the short pipe has 256, and a batch of forgets fills whatever is asked for. By reading, over 65,533 of them would give `EIO`, which the daemon takes for an unmount.
It did not show with 100,000 files, in remounts, a rename and pauses. In a separate run with 70,000, `strace` showed a call for 1,052,672 bytes that returned 1,048,576: Linux trims a splice to the pipe's room. That was seen only on 7.3.

## Not attacked

Ceph, the note of the level, damaged notes with a device, a master's disk that stalls, the long pipe, other kernels, and pinned pages.
