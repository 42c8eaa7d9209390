+++
topic = "speed"
+++

# An inode's sector comes with its lock

**The problem.** The main job's p99 is its first second, in which every node meets 60 files that it has never seen.
Each cost a round trip for the lock, one for the inode and one for the data, and each round trip wakes two processes.

**Options.** The last was built.

1. *Read the inode beside the request for its lock.* It would save time on a slow network, but no work. And the read
   may come before the last writer's write, so the grant would have to say whether it did. Reasoned about only.
2. *Fetch all of a directory's inodes at the first miss.* By my estimate as dear in the first two seconds as the misses
   are. An earlier trial agrees ([carrying-the-peak.md](carrying-the-peak.md)).
3. *The master keeps a copy of the sector while the lock is shared*, and sends it with each grant. A node hands one in
   when it falls from EX to SH, or when it is the second reader and the master has none. A lone reader is never asked,
   so a backup of the whole tree costs the masters nothing more.

A copy is dropped at any grant but a shared one, and when the last holder goes. It belongs to one epoch of a shard, and
a node takes it only in the current session. So no rebuild or recovery knows of it. A shard keeps at most 1 MiB.
A repair takes no locks, so a copy also says [which edition of the volume](bugs/repair-undone-by-master.md) it is from.

**Measured** with 96 nodes on one 32-core machine, at the peak for 8 s, one build with a switch. The first of three
rounds lost a fifth of its processor time to other tenants, and its waits say nothing.

| | Without | With |
|---|---|---|
| Processor time for a task, ms | 14.0, 12.7, 12.6 | 13.4, 12.2, 12.2 |
| The store's part | 2.1, 2.0, 2.0 | 1.8, 1.8, 1.8 |
| 600th slowest task, ms | 2,398, 646, 354 | 2,462, 324, 316 |

**A bug, found by reading.** A node could ask for EX, give up, and admit a reader while the grant was on the wire. That
reader's offer reached the master after the grant, which had been the moment to drop the copy. So the master kept the old
sector through the node's writes. The demote's own offer would mostly replace it, but not if the sector had left the
cache or the connection had broken. A script in `lock/tests/protocol/values.rs` shows it; no simulator seed is known to.
Now a node offers nothing while it has a request out.

Three bugs were then planted. The model caught a copy that survives an EX grant. It missed one that outlasts the last
holder, and one that a node keeps after leaving SH. All three now have scripts.
