+++
topic = "kernel"
+++

# When a late store may be merged

## The problem

A direct read into a mapping pins its page, and the kernel drops the page all the same. [The daemon keeps such frames](bugs/pinned-page-loses-store.md), and merged a store that landed in one if the file still had the old bytes there.
But a write, a punch or a truncate can put the old bytes back, and zeros make that likely. The store then went in on top of a change that had been synced, and no call failed.
[`late-store-undoes-synced-change`](../tests/bugs/lost/late-store-undoes-synced-change.py) has five kinds of change, from either node, to hot and cold files, during and after the read. Thirty of its 40 cases went wrong.

No comparison of bytes can cure that. The choice was between knowing that nothing has changed, and not merging.

## Who has late stores

Only a call that pins a page of a shared mapping for writing:

- a direct read from another file system, by any means. That includes any read from a FUSE mount that bypasses its cache, such as a second Glockworks volume;
- a write through `/proc/PID/mem` or by `process_vm_writev`, as debuggers and some MPI libraries make;
- a driver's `ioctl` that fills the caller's buffer.

An ordinary store, a buffered read and a read from a pipe or a socket pin nothing. A direct read from the same mount is [written to the file by the daemon](../crates/mount/src/pages/direct_reads.rs). And the page must leave the cache during that very call.

## The options

| | Undoes a change | Kept after a second `mmap` or a `stat` here | After a `stat`, read or append elsewhere | After another node overwrites other bytes | Size |
|---|---|---|---|---|---|
| Compare sectors, as before | Yes | Yes | Yes | Mostly | |
| Never merge | No | No | No | No | 307 lines fewer |
| Merge if `ctime` is the same | Not seen | Not always | Not always | No | A few lines |
| Merge while the lock has never left | No | Yes | No | No | Not built |
| A count of all changes, less this node's | No | Yes | Not after an append | No | Not built |
| **The writer's turn** | No | Yes | Yes | No | About the same as before |

**Never merging** was built and run. It is the smallest, and has no stale reads, since the store never happened. But an `ls -l` on any node, during a long direct read, then costs that program its data.
It is told by `EIO`, if it syncs or looks at what `close` returns. That is a poor trade for programs that have no rival at all.

**`ctime`** was built too. It ended the mixed page, but broke three scripts, in one case with no other writer. By reading, the node's own write-backs move it. The same holds for the version in the inode's header, and for any count of all changes.

**Trusting only an unbroken lock** was my first choice. I then guessed that a shared lock could count too, which would keep the `ls -l`. It cannot: the `stat` is one handoff and the next fault a second, which makes the file hot,
and a node gives its lock up altogether on the way to DF.

**Subtracting this node's own changes from a count** needs each to be counted just as the inode counted it. A write-back that is clipped to nothing, or is on its way to a host during the check, breaks that, and the first would hide a rival's write.

## The design

A regular file's inode has a *writer's turn*: the slot for which bytes were last replaced or cut off, and a count of the times that this slot has changed. It lies in a field that only slot inodes had used, so old files need no conversion.
A host notes its caller's slot, and answers a write with the turn, so a hot file has turns too. A node's own writes leave its turn as it is, which is what `ctime` lacked. An append takes no turn.

1. This node's writes, appends, punches and truncates mark their bytes in the retained frames as *overtaken*. The write-back of a newer frame overtakes the whole page, since any byte of it may have been stored to.
2. Before a page's lock leaves, the stores that have landed are written to the file. The frame is then stamped with the turn, and all past the file's end is overtaken.
3. A fill that finds a store in a stamped frame reads the turn again, after it has had the page's lock. If that has moved, the whole page is overtaken.
4. A store that changed an overtaken byte is dropped whole, and the next sync or close gives `EIO`, unless the file has those very bytes already.

**A hot file's turn took three tries.** At first a node learnt it only from descriptions that happened to pass. Every script passed, but real direct reads beside a mere reader then failed 33 of 67 times, for want of a stamp.
Asking the host once cured that (228baa69, taken out by 357b848e), but such a turn goes stale, and asking each time would slow every page's handover. The answer to a write brings it for nothing.

**The first version lost appends** (13d5349d, mended by e1247067). A page's demote can outlast its inode's. It then took the file for a cold one, and read the inode for its turn, with no lock. That copy stayed in the cache, and was later written over newer ones.
The scripts, the stories and the real tests had all passed. The simulator's `sizes` showed it in 10 of 174 seeds, and none of 400 afterwards. Run the seeds after any change to a demote.

The judging by sectors has gone, and so has the record of where each mapped file ended.

## The cost

A store that lands after its page's lock has left is now lost, with `EIO`, if another node overwrites *any* part of the file before it is merged. It used to be kept if the two shared no sector.
That is a real price for nodes that each load their own part of one mapped file by direct reads. These are loads of 8 MiB from a local disk, in reads of 1 MiB, for five seconds each on four busy cores:

| Meanwhile | Loads that gave `EIO` before | Now |
|---|---|---|
| `stat` on the same node | 0 of 36 | 0 of 41 |
| `stat` on another | 0 of 17 | 0 of 27 |
| The same, with unaligned reads of 64 KiB | 0 of 20 | 0 of 32 |
| Reads on another | 0 of 8 | 0 of 12 |
| Two nodes load a half each | 0 of 10 | **17 of 22** |
| Four nodes load a quarter each | 0 of 24 | **10 of 42** |

None was lost in silence. I had guessed that page locks would spare such loads. By reading, they fail as the file turns hot: the whole lock moves while pages are pinned, and the next holder's pinned pages are written back when it moves again.
For the same reason a host's memory of ranges would not do, since that write has no host. The ranges would have to be on the disk. Such programs must read into a private buffer, or leave out `O_DIRECT`.

A store is also lost if this node dirties the same page again while the pin lasts, as two unaligned reads can.

A change of bytes costs one more comparison in its transaction, and a lookup among the retained frames. A demote compares the file's retained frames once. Speed was not measured.

## What is left

Whoever reads the page between the store and its merge [sees the old bytes](bugs/late-store-is-merged-late.md). Never merging would not give that reader the new ones either.

## Changes to tests

- `late-store-is-merged-late` had the mixed page too. That case is now `other-sector` in `late-store-undoes-synced-change`, which also demands the later write whole.
- In `long-pin-loses-store`, `beside` demanded that a store be kept beside another node's write. It now demands that beside this node's write. The new `far` accepts the store kept, or lost with `EIO`, and the other write intact in both.
- [`late-store-is-given-up`](../tests/bugs/lost/late-store-is-given-up.py) is new. It has 18 cases that were kept before, and must stay so. [`late-store-is-lost-to-a-reader`](../tests/bugs/lost/late-store-is-lost-to-a-reader.py) has two rows of the table above.
- `Mapping::store` in the real tests of sizes wrote through `/proc/self/mem`, beside other nodes' truncates. It now reads from a pipe, which pins nothing. The tests' assertions are the same.
- The unit tests of sectors have given way to tests of the four rules.

A second reader checked these, and found each as strict as the decision allows. `far` cannot pass with a silent loss or a spoilt write, and `late-store-is-given-up` keeps the cases that must not fail.
`Mapping::store` no longer pins, so only the scripts now put pins beside truncates. That reader also ran 302 random stories of a pin among stores, writes, punches, truncates and syncs on three nodes, against a model.
None lost a store in silence or undid a change, and none gave `EIO` without a rival change.
