+++
topic = "speed"
+++

# The thin path

**A cached lookup, `stat` or open is now answered by plain functions in `fs`, with no holder of a lock. They run about 35% fewer instructions.**
The aims were 2,000 instructions for such a request, and 55 requests and 5 reads of `/proc` for a render task. **All three were missed.** The one record for each inode was not built either.

## How it was measured

A tracer stepped a node's loop one instruction at a time, from its `readv` of a request to its next read or wait. It stepped over the clock and over long copies. Each figure is one request, by root, for a file that the node holds shared.
Two mistakes came first: the clock's own loop never ends under a tracer, and each byte of a long copy counts as a step.

| Instructions | Before, `quick` | After, `quick` | Before, release with no PGO |
|---|---|---|---|
| LOOKUP | 41,600 | 27,000 | 20,300 |
| GETATTR | 23,600 | 14,400 | 11,400 |
| OPEN | 26,600 | 16,800 | 11,900 |
| READ, up to the disk's request | 33,000 | 28,500 | 13,900 |
| FLUSH | 9,300 | 7,200 | 4,500 |
| RELEASE | 11,400 | 9,900 | 5,400 |

**No release build of the change was measured.** The `quick` build inlines little, so its gain may be the larger. The tracer also makes a request slow, and in the first column the open had its call's age followed, which is 1,900 of its count.

Side by side on four cores of a crowded machine, with `quick` builds, a node's loop took these µs for each call, in three turns of 20,000. That was before the last two changes below.

| | Before | After |
|---|---|---|
| A `stat` that must ask | 29.4, 16.3, 15.6 | 12.7, 12.4, 12.4 |
| A lookup | 24.4, 21.2, 22.8 | 16.7, 17.8, 16.8 |
| An open with its close | 39.0, 36.3, 29.8 | 36.5, 32.8, 31.2 |

The last row shows no clear gain. The render task was not timed with and without this. By its counts of requests, I expect 1 to 2% of its processor time.

## What changed

| Change | Instructions saved, `quick` |
|---|---|
| A reader that ends before the next `await` *visits* the glock, and takes no holder | 1,900 for each lock |
| Such a call has one transaction, and no retries, deadline or `Site`. Its waiting form is boxed | 3,000 to 7,000 |
| A transaction that has only read has nothing to finish or apply. This holds for every caller | 900 for each |
| A deadline reads the clock once while no call is slow | 530 |
| A short reply is joined in an array | 410 |
| A fill no longer parses its own request again to take it off the doorstep | About 1,000 |
| A flush or a release with no lock starts no unlock | 400 to 500 |
| A cold lookup goes on from the search that was made at once | The 5,400 that the first version had added |
| An open file's cached readers are in its size's record, in place of two tables | 600 an open, and as much a release |

The rules stay in one place: both forms of a call use the same functions on a transaction. Any refusal, list, doubt or missing block sends the call to its waiting form, which gives the answer.

**The first version made cold lookups dearer**, and most of the main job's are cold. It found the name, lacked the inode, and began again. Stepping under the real load showed that.

## Why there is not one record for each inode

I had expected the tables to be the cost. But in a release build's open, `fs` was 4,500 of 11,900 instructions, the handle 1,300 and the size 500. Taking a request in, dispatching it and answering were about 3,000, which is over the aim by itself.
By estimate a probe of a table is 50 to 100, so merging tables saves little unless each handler is rewritten to fetch its record once. The tables also have three lifetimes, on which the memory budget rests: until the kernel forgets, until a timeout, and until the last close.
That rewrite is still right for the shape of `mount`. For speed, an earlier trial that skipped all of these records for 13 requests of a task saved 2.5%.

## The requests that are left

`render` on 4 nodes at 83 tasks a second, for 15 s, with [long timeouts](long-timeouts.md). There are 63.

| For each task | | Why |
|---|---|---|
| GETATTR | 13 | 8 are of a hot directory, 4 of a hot file, and 1 of the new file. No reply can renew a mode without the times |
| LOOKUP | 11 | Half are in hot directories, and half are first sights |
| OPEN, FLUSH, RELEASE | 22 | Only a flush shows that `fcntl` locks have ended |
| The work itself | 17 | |

## The reads of `/proc`

A temporary line logged each one, in the same load on the starting commit.

| For each task | Reads | Share of the nodes' time, 6 nodes |
|---|---|---|
| Whether a hot directory's GETATTR is a `stat`: `wchan` and `syscall` | 15.3 | About 0.9% |
| The same for a hot file, and whether a write is a plain append: `stack` | 6.7 | 1.2% |
| The roll call for pinned pages, once a second on each node that retains any | 32 | 6%, with all else that those threads do |

**None was removed.** The roll call goes by the clock and the machine's threads, so it weighs little at the peak, where a crowded machine makes about three a second in all. For the others I found no safe form.

| Option | Verdict |
|---|---|
| The stack alone for a directory | It halves the count, but one `stack` costs more than `wchan` and `syscall` together |
| `syscall` without `wchan` | That read can wait for a starved thread, and once stopped the loop for 2 s |
| Remember that a thread is in a rename | The kernel can end a call without a request, so the next may be a `stat`. Reasoned |
| Ask the host each time | 12 more round trips a task, several under the kernel's lock. Reasoned |
| A BPF program that returns a thread's system call | One cheap call that never waits, and the best that is left. It needs BTF and a loader, and was not tried |
