+++
topic = "speed"
about = "what an open, an append and a close of a hot log cost"
+++

# Appenders, and the last of a race

**Conclusion.** A node whose handles only append is told of a log's growth only by the last of a race of appends.
So an append to a busy log is one call, however many nodes have the log open, and a slow appender holds up only the very last. An open costs one more call if the log is quiet, and none if it is busy.
The code is in `fs::hot::sizes`, `fs::peers::watchers` and `fs::hot::appends`.

## The problem

Since [every handle became a watcher](bugs/append-position-is-wrong.md), each group of appends called every node that had the log open, and waited for all of them.
The `append` load on 96 nodes fell from 19,000 a second to about 6,000. On 512 nodes, 200 appends a second collapsed the farm. Killing any node stalled every task, since all of them append.
The main job's two appends took 13 round trips in a row, and 28 messages.

The kernel fixes an append's position from its own size, before it sends any request. So a position can be right only if that kernel had the size before the previous append returned.

## Options

| Option | Figures | Verdict |
|---|---|---|
| Never tell a node that only writes | In an earlier trial on 24 nodes: 14% off a render task, and an append from 1.7 to 0.45 ms | Appends that take turns get wrong positions again: 60 of 60 |
| Only the last of a race tells, at once | In that trial, 0.53 and 0.60 ms. On 96 nodes, 16,000 to 32,000 a second | Exact. But appends that come at random often overlap nothing, and each of those calls every node |
| Have the kernel ask for the size first | | A direct write makes no request before it takes the size. One through a second inode would, but that is a second mount, and still two round trips |
| Keep an idle appender's inode lock | | Its append then blocks, and nobody hears of it |
| **The last of a race first waits for a successor** | Below | Built |

The rule is that **each appender's kernel has the size, or some append is unanswered**. An append may go as soon as a later one has reached the host, since that one overlaps whatever begins next.
An append that has itself overlapped another waits for that, for 250 µs for each active appender, and 50 ms at most. One that has not tells everybody at once.
I first planned to wait by the mean gap between appends. By reasoning, that feeds on itself when programs take turns: the wait is then part of the gap.

A node stays on the host's list after its close if its last append raced. Otherwise it leaves with a message that has no answer.
Each of a node's words has a number, since its close, its next open and its answer to a telling can overtake each other.

## What each change gave

The machine ran builds at a load of 50 to 160, so only the counts are steady. Each figure is one run on four cores.

| Change | Before | After |
|---|---|---|
| The last of a race, with the next two rows: `append` on 48 nodes, calls for each | 9.6 | Under 1 |
| The same: appends a second, and ms of processor time for each | 1,100 and 3.4 | 8,700 to 12,800, and 0.49 |
| Appends that reach the host together are one transaction, cut when the commit before has ended: commits for each, on 12 nodes | 0.88 | 0.35, with a commit that had become one request |
| A racing append leaves its own kernel's size to the last of the race, and a first open raises it on the event loop | A job for each | None for an open, append and close of a busy log. An earlier, unsafe trial without those jobs took an append from 1.7 to 1.0 ms |
| `write` is told from `pwritev2` by its stack, on the event loop | Helper threads woke 0.32 times for each append | None ran |
| The kernel's check of a permission asks no host, and a first lookup also makes the node a watcher: calls for a frame's open and `fstat` | 2, and 4 the first time, by reading | 1, and 2 the first time |

The raise is a notification that locks the last page. Only a fill can keep that locked while it waits for the daemon, and only the event loop can give out a first handle.
A stack shows `fuse_permission` only for a check. The system call would not do, since an overlay's `open` takes the size of a file that it copies up.

## Wrong guesses

- I let a host count an appender's kernel as having the size of that node's own append. If the node then opened the log to read, it missed an append that had returned elsewhere, in 1 of 300 looks. A node that starts to read now counts as having only the size in its answer.
- **I stopped waiting for an appender after 250 ms** (`44e6fe5d`), so that a paused node would hold up nobody. Its next append then had a wrong position, even under a lock, as `paused-appender-has-wrong-position` showed every time. A pause may cost time but no answer, so that was taken out.
- **I took a handle that only writes to start no fill**, and raised the size on the event loop while it was open. But `POSIX_FADV_WILLNEED` reads ahead through any handle, and the loop then waited for itself for good (`advice-stops-event-loop`).

## What is left

- **A quiet log's open is one call, and that is the least.** Without it the position would be wrong, or every node that ever had the log open would have to be told.
- **One writer beside idle appenders still calls each of them for each append**, for the same reason.
- A dead or paused appender holds up a quiet log's last append until it answers or is fenced. So it does a new host, and a lock that is leaving, since those call every watcher.
- A telling is still a job on the node that is told. And in the `append` load on 24 nodes, helper threads woke 0.67 times for each append. By reading, those are the nodes that opened the log before it turned hot:
  they have never called `Work::Watch`, so `Standing::is_racing` does not trust the host to tell them, though it would.
- `append` on 96 nodes made 26,500 a second before early answers, against an aim of 70,000. In a profile of the host on 48 nodes, no function of `fs` had over 1.2%, and sleeps and wakes had 36%. The limit at full size has not been profiled.

## The size gate stays

Pages in a second inode, behind `FOPEN_PASSTHROUGH`, would let replies change the size without cutting any page. That would delete the cuts, which are about a third of `pages::sizes`, and the notice of a truncate.
It would keep the raises, the watchers, the readers and the hidden ends, since the second inode has a size too. It needs Linux 6.9, so older kernels would need the gate as well,
and the supervisor and the simulator would each need a second connection. It was not built.
