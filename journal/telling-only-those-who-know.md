+++
topic = "files"
about = "`chown`, `rmdir`, a directory's rename and `statfs` no longer cost each caller a call to every node"
+++

# Telling only those who know

**Conclusion.** A node whose kernel remembers an inode keeps a small shared lock that says so, and a change is announced only to its holders. In a large farm the elder takes one census for everybody's `statfs`. A large call dials its peer, and does not pass through a master.

## Who knows an inode

A kernel keeps an inode's owners, and a directory's path, after the inode's lock has left. So `chown`, `rmdir` and a directory's rename called every node, and any frozen node held them up.

| Option | Verdict, by reasoning |
|---|---|
| The master remembers past holders | It forgets them in a rebuild, and when the last holder evicts the lock |
| A filter for each node, or a lock for each run of inodes | Both fill up in a few hours of work. A benchmark would show a gain that no farm keeps |
| A lock for every inode that a kernel has | One more request for each file of the main job |
| A lock that is taken only if the kernel still has the inode as its lock leaves | Chosen |

From Linux 6.18 a file is [dropped from the kernel](removed-but-still-held.md) as its lock leaves, or else takes the open lock already. So only directories cost a request, once for each node, and files whose lookup is still on its way.
The lock is the open lock with another index, which a master of level 15 grants too. So a farm that raises its level has nothing to catch up on.

A node is told of everything, as before, if it cannot list what it knows:

| Of all | If |
|---|---|
| Files | Its kernel is older than 6.18 |
| Files and directories | It has been fenced, and its mount has stayed |
| Directories, or files | Its list has passed some 3,000 to 4,000, as after a walk through more directories than it can keep locks for |

Everybody is told of the root, of a hot directory, and whenever a master does not answer in half a second.

The list is reviewed only when it has doubled, so it needs no timer and no word from the kernel.

## `statfs`

The aim was that it calls nobody but a master or the disk. But it is [exact](bugs/statfs-is-late.md), and whoever answers it must have heard from every node since it was called.

| Option | Verdict, by reasoning |
|---|---|
| Counts in each pulse | No new packet, but it is half a second stale, or as slow |
| Each commit tells a master first | A round trip in every sync of the main job |
| Ask only the nodes that have uncounted changes | In a busy farm that is all of them |
| One node asks for all | Chosen, from 13 nodes |

So one `statfs` still costs a call to each node. But all that overlap share it, the farm's total is at most 2,000 calls a second, and only the elder has a connection to everybody. If the elder is silent for 2 s, a node asks for itself. It also asks [those that the elder has not heard from](bugs/elders-census-misses-a-node.md).

## Bulk

Past 128 members, a pair's first 15 calls went through a master, tiles too. A call of 8 KiB now dials and waits for that, unless a smaller one is still out by way of a master. A large answer to a small call still takes the call's route.
On 160 mounts, in one run each, a task then sent the masters 13 KB, where it had sent 25.

## Figures

Packets in the whole farm for each call, above idle, before and after. One other node has seen the inode. Quick builds on four busy cores, one run of 20 calls each, so a heartbeat more or less shows.

| Mounts | 8 | 32 | 128 |
|---|---|---|---|
| `rmdir` | 39, 23 | 140, 36 | 524, 25 |
| A directory's rename | 37, 27 | 82, 26 | 277, 54 |
| `chown` | 18, 10 | 68, 8 | 256, 8 |
| An unlink and one `statfs` | 19, 20 | 75, 79 | 270, 276 |
| `statfs` on every node at once | 133, 144 | 2,007, 333 | 34,988, 1,708 |

**It has a cost.** The pause between two censuses is now the farm's, and not each node's. On 128 mounts, a `statfs` that closely follows another node's took 65 ms, where it had taken 12. On 1,000 it would take up to 0.5 s.
