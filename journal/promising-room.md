+++
topic = "files"
+++

# Promising room to writable pages

**Conclusion.** A node promises a page its room under the quotas and in the store before it hands the page out writable, or the fault fails. The promise lives in that node's memory (`volume::promises`, `hot::promises`).
No quota refuses a writeback. The volume's own room is still a [loan](lending-blocks-to-holes.md).

## The problem

Quotas and the store were asked at the writeback. So a job [ended well with half a frame](bugs/quota-drops-mapped-frame.md), and stores under a snapshot [stopped their node](bugs/stores-under-snapshot-stop-node.md).
But the kernel does not say whether a fault is a store, so whatever is asked at the fault is asked of readers too.

## Options

Only the last is in the history. The first was built in an attempt whose commits were lost, and the bugs named beside it are those that its testers found.

| Option | Against it |
|---|---|
| Charge each lent block to the quota, on the disk | A dead reader's loans stayed charged. At level 16 nobody could call a reader's loans in. A plain `read` failed in a full tree |
| Look at the quota at the fault, but set nothing aside | A job that reads its holes first has no limit |
| The host of a hot file holds the promises | They are forgotten when the host changes, and an advance would take 16 MiB of the quota for one fault |
| **The node with the page holds the promise, in memory** | The costs below |

## The rules

- A promise counts against its node's allowance, as if the page were written. It ends when the page has been written, or has gone. So it has one owner, and dies with it.
- A hot file's host charges the page to its own slot, and is not asked whether it has the allowance. The promiser keeps counting the page until the next recount.
- Before the treasurer refuses anybody, it has the promises that are in the way called in: their pages are recalled, and only those that were stored to still count. So a mapping can read a frame that is larger than its quota, and an idle reader costs writers nothing.
- While there is room, a hot file's pages of zeros are taken for holes. Only a node that is short asks the host which are (`Work::Weigh`). So zeros that are data can be overwritten at the limit.
- A node promises at most its share of the store. Beyond that it calls in its own promises. Calls stop short of the store's end, and [the rest is for promises](bugs/painters-overfill-store.md).
- A lower limit, a new owner or a new tree [calls promises in](bugs/new-limit-misses-mapped-holes.md).
- A fill through a handle that cannot store, or [for a process that cannot](bugs/full-tree-fails-copies.md), is never refused by a quota or the store. Its pages come with no promise, and are recalled at once.
- Below level 17 nothing is promised, and a writeback is judged as in 0.7.0.

Since no quota refuses a writeback, any race in this bookkeeping can only exceed a limit, and cannot lose a store.

## The costs

- In a tree with no room at all, a writable mapping gets `SIGBUS` for a hole that it only reads. On a full store it does too, and under a snapshot for any page.
- A store that lands in a reader's page before its recall is kept, past the limit. A program that races for that on purpose can exceed its quota, slowly. To refuse it would lose the store.
- A file that has been given to `fallocate` is still charged for its loans on the disk, so a crash can leave those charged.
- A refusal can take 4 s longer if a call-in is held up.
- The store does not know of the promises, so [other users of its host can take their room](bugs/store-that-fills-later-loses-stores.md).

## Figures

For each task of the main job, on 8 nodes. The machine was crowded, so no times were taken.

| | Calls | Lock requests | Commits | Disk requests |
|---|---|---|---|---|
| `task-counts-rise`, 0.7.0 | 15.3 | 9.4 | 6.0 | 18.7 |
| With promises | 15.2 | 9.2 | 5.8 | 18.8 |
| The yardstick under a quota with room, 0.7.0 | 9.8 | 6.8 | 4.3 | 9.2 |
| With promises | 9.5 | 5.9 | 4.4 | 9.1 |

Run into a quota that had 25 MiB left, each of the yardstick's 64 processes ended with an error, such as `EDQUOT` or `SIGBUS`. No answer was wrong, nothing hung, and the count was exactly the limit.

## A wrong guess

The treasurer at first called promises in once for all who were waiting. But a reader could promise the room anew before a writer's turn came, and that writer would have been refused. That was found by reading. Now each request has its own call-in, unless one has just run out of time.

## A second model's attack

It found the three bugs that the rules above link to. These held:

- Three readers ran through 256 MiB of holes each, hot or not, under a quota of 4 MiB. None got `SIGBUS`, and none of a writer's 780 writes was refused.
- Pages that were dropped and read again, in order or at random, never held a call-in up. The slowest fault took 26 ms.
- `read`, `cp` and a mapping of an `O_RDONLY` handle worked in a full tree. That mapping took 3 to 4 s for 64 MiB of holes, since each window is recalled at once.
- Beside a 0.7.0 node, each painter that passed the quota was told by its `msync`, and a reader kept no room from a writer.
- Of eight threads that lost a tile, each was told once. So were two that began before the first was told, and not one that began later.
- The yardstick ran into a quota of 70 MiB on 4 nodes. It ended with `EDQUOT` and `SIGBUS`, the count was the limit, and `fsck` found the volume clean.
