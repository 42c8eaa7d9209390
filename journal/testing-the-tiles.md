+++
topic = "proof"
about = "no lost store, and two ways to keep lent blocks"
+++

# Testing the tiles

A model that wrote neither change read [the tile's sync](syncing-a-tile.md) (29f4d44e) and [the fault's one call](one-call-for-a-fault.md) (710a3e9a), and tried them on real mounts.
**It found no lost store, hidden loss, false error, damage or hang. It found two ways in which a file keeps its advances.**

| Bug | Why it was left open |
|---|---|
| [A dead host leaves its advances](bugs/dead-host-leaves-advances.md) | A fix would free blocks from outside the host, and a mistake there loses stores |
| [A full volume turns advances into data](bugs/full-volume-keeps-advances.md) | A fix would spend the reserve that deletions need |

Both cost only room, and `fsck` is clean after both. To withdraw advances would bring back their commits for every tile.

## Painting under faults

Two painters on each node stored tiles of 20,000 bytes to six sparse frames, so that neighbours shared pages. They used one or two threads, and mapped the tile or the whole frame. Each synced only its tile, and a fifth were read back at once on a random node.
Afterwards every confirmed tile had to be whole, every tile that was never begun had to be zeros, and `scrub` and `fsck` had to be clean.

Each row is one run of 20 to 70 s, with a `quick` build on four cores of a crowded machine. *Far* means that the store's answers were 1 ms late, so that a fault asks its host before it has its locks.

| Run | Nodes | Confirmed tiles | Wrong |
|---|---|---|---|
| One or two nodes killed, paused for 1 s, or frozen for 9 s | 4 | 9,146 | 0 |
| The same, far | 4 | 7,960 | 0 |
| The same | 13 | 13,637 | 0 |
| Kills and pauses on a volume that was filled under the frames' advances | 4 | 1,849 | 0 |
| The store killed, alone or with a node | 4 | 9,669 | 0 |
| Truncates, `fallocate`, punches, zeroings, reads and `fsync` of the frame | 4 | 7,206 | 0 |
| The same, far, on a volume of 1 GiB | 4 | 8,222 | 0 |
| A volume of 0.6.0, with `raise-level` at work | 4 | 2,154 | 0 |

Only painters on a killed or fenced node had an error or a signal. The first `msync` after such a node's return could give `EIO`, for its own crash. Four frames in the runs with kills kept 3 to 20 MiB too much, two of them on the full volume.

## Single cases

| Suspicion | Trial | Outcome |
|---|---|---|
| A withdrawal that waits for a commit undoes the next entry, or raises a false alarm | A node paints and closes three times within milliseconds, may store again, and is killed. 72 files | `fsync` elsewhere failed for all 48 losses and none of the other 24. No other node's tile failed |
| A tile's `msync` hides a store that was refused | The store's own disk is full, and two tiles share a page. Six cases | `ENOSPC` whenever a byte was lost, even the neighbour's from before the tile was painted |
| An advance has no room for its splits or sums | 3,544 scattered pages, each synced, with no block free. Two sizes of volume | All kept. This showed the second bug |
| An advance moves a short header without its page's lock | Four far nodes store to the header's page and the last. 120 files | All right |
| Advances stay when a file stops being hot | Truncate, growth, punch, `fallocate`, `chmod`, rename, link, a lock, a write, a reader that stays, 20 s of rest, and a host that is unmounted | All went back |
| A mapper that never rests keeps them on a full volume | It stores every 50 ms | 128 MiB fell to 128 KiB within 10 s, with no `SIGBUS` |
| A waiter in a file's first second is never woken | A semaphore posted after 0 to 2 s, hot and cold | All 12 woke, within 1.1 s |
| The audit | `run exhaustion` and `run kills` for 60 s each, and 424 races of `store-msync` | Passed. A longer run of races was interrupted, and gave no verdict |

## Not tried

Separate machines, cut links, Ceph, a kernel before 6.11, a daemon of 0.6.0 beside new ones, and a user who blocks the look at a mapping. `audit soak` and the recorder were not run.

One race is from reading alone. A host whose view lacks a death can call a file unblemished, and the caller keeps that under its own newer roster. A handle that is opened there before the next answer could then be told of a loss that another sync has reported. It would be a false alarm, and was not seen.
