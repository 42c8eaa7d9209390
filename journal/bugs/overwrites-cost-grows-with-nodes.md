+++
status = "open"
class = "hangs"
issue = "**Overwriting one file from many nodes at once**, as `echo >status` does, costs about two calls for each of them. With 1,000 nodes the open can give `EIO`. Give each node a file of its own, or append."
scripts = ["overwrites-cost-grows-with-nodes"]
+++

# Each overwrite of a shared file costs two calls for every node

## How it shows

A model, as a tester, had all nodes run `echo $STATE > status`. One overwrite cost 15 calls between nodes on 4 nodes, and about 200 on 96. On 1,000 mounts `open` gave `EIO`.

## The cause

The kernel opens a file before it truncates it. An open needs only a shared lock, so all nodes open at once, and queue for the exclusive one as [watchers](../telling-readers-of-growth.md). Each is told of every shrink and growth ahead of it, and its review of each shrink takes the lock from the writer.

## The fix that was taken out

Overwriters queued before they were watchers. An open whose caller was seen to have passed `O_TRUNC` first took the exclusive lock, and kept it until it closed or locked the file, or for 20 ms. f84d3794 has it, with three stories.
On 48 nodes an overwrite went from 80 to 92 calls, in three runs, to 2.7.

**But a truncate waits for each watcher's review, and the review needs that lock.** So one reader anywhere made every overwrite sit out its 20 ms. No test had a reader, until a model read the change again and timed one.

| Median ms of an overwrite, on four nodes. One run each | Without | With turns |
|---|---|---|
| Two nodes, one after the other | 2.6 | 3.0 |
| The same, while a third has the file open | 9.4 | **29.7** |
| With a `stat` on another node before the close | 1.1 | **26.3** |

An overwriter that loses its turn is such a watcher too, so one late program could bring the old cost back for all. The rule was thus good only for a file that nobody reads.

An earlier version slowed `exec 9>lock; flock 9` from 5.5 ms to 24. Cutting the turn on an empty file to 2 ms (a079d387, 48b1681c) cured that, but two trials in five then fell back to 70 calls.

## Other options

| Option | Against it |
|---|---|
| End the turn when a shrink has watchers to tell | With one reader the next overwriter opens too early, and is a watcher in its turn. So the old cost is back |
| Have a host join the waiting truncates into a group | No host makes a file shorter, and every node's record of a hot file's size relies on that |
| Do not tell a node whose truncate is waiting | Its kernel's size would be wrong if the truncate failed. The nodes that wait to write would still be told |
| Let the kernel send `O_TRUNC` with the open | The kernel would then cut its pages with no [notice](../notice-of-a-truncate.md) |
| Turns by a lock of their own, which no review or `stat` needs | It is the one to try next. It costs each such open a round trip to a master, and needs a new kind of lock |

None of those was built.

## The test

[`overwrites-cost-grows-with-nodes`](../../tests/bugs/stuck/overwrites-cost-grows-with-nodes.py) counts the calls.
