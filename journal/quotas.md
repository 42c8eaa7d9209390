+++
topic = "running"
about = "how quotas are counted without a lock, shared among nodes, and put on a tree that is in use"
+++

# Quotas

Quotas were first built before release 0.5.0 (a12be933 to 5ea1572c), and were left out then. Two of their own fault tests were loosened after failing (2dbcad7b, dc4b6761), and still need a second reader.

One show or one user could fill the volume for everybody. The aim was a hard limit that takes no lock for a write, and costs a volume without quotas nothing.
Only the chosen design was built. The figures for the others are arithmetic.

## Counting

Each inode has the tag of its innermost tree, in [a field that it had spare](room-in-the-inode.md). One hook at the end of a transaction compares each changed inode with what it was, and adds the difference to the node's own slot.
So a count commits with its change, and hosts, tails, intents and the reaper needed no code of their own. A table of counts under one lock would have put that lock into every write and every demote.

The counts do not depend on the limits, so `fsck` needs only the inodes. The feature bit is set by the first quota, under the lock that `grow` takes, so an old volume needs no upgrade.

## Sharing what is left

| Design | Overshoot | Messages to use up one quota on 1,000 nodes |
|---|---|---|
| Each node asks all the others, and takes a twentieth of its even share | 5% | 20,000 censuses, or 20 million calls, between every pair |
| **The oldest node gives out allowances, and takes all back before it refuses** | None while all answer | Some tens of thousands |

The unit test of the book fills a million units on 96 nodes of very uneven speeds with under 60 draws for each node, and under 20 recounts.
The book is only in memory, and any change of the view voids it, so a new treasurer is no special case. An allowance is a ceiling on the slot's count, so a node that makes and deletes files never asks again.

A recount waits 1 s for a silent node and then reads its slot from the disk. Waiting for its fencing would be exact, but would stall writes that need nothing of that node.

Every refused call earns a recount. By arithmetic, calls that queue for one lock are then refused ten a second on 96 nodes, and a long queue times out.
In a0fd6a90 a node repeated a refusal for as long again as it took. That refused a write just after another node had made room, so only writebacks do it now.
The right cure is to share a refusal among the calls that began before its recount.

## Mapped holes

A hole [gets a block](lending-blocks-to-holes.md) before a writable mapping is given its page, since the kernel does not say whether the fault is a store. With those blocks charged, reading a sparse frame of 64 MiB under a quota of 8 MiB ended in `SIGBUS`.

| Option | Verdict |
|---|---|
| Charge loans, and never refuse one | A mapped writer has no limit, and the main job writes its frames so. A reader's loans give other writers `EDQUOT` |
| Charge loans, and let a refused fault go on without one | The reader lives, but still fills the quota for everybody else |
| No loans under a quota | A store could again be lost on a full volume, and the frames would lose their advances |
| A bit in each extent | Exact, but a truncate cuts off whole branches without reading them, so each pointer would need a second count |
| **A count of lent blocks in the inode, which are not charged** | Chosen. A store is charged, or refused, at its writeback |

Only the last was built. The count falls by whatever is written or cut out, and stops at zero. So it errs towards charging, and is exact again once the loans are back.
A write to what `fallocate` has set aside must not be refused, and looks just like a write to a loan. So such a file is marked, and gets the second option.

A refused writeback at first ended its loan, as every writeback did, so its block stayed with the file and was charged to nobody: `fsck` found 8,449 blocks under a quota of 8,192. A loan now ends only when its page has been written.

The price was that a store past the limit was lost, and only a sync said so, until [promises](promising-room.md) ended that. To give `SIGBUS` to a node that has had a writeback refused would stop a storer sooner, but would also kill its readers.

I first kept the count in the field `device`, and every test of quotas passed. That field holds the inode's [writing side](one-writing-side.md). So a tag is now 32 random bits and not the top's id, which leaves room beside it.

## `df` and `status`

Both read the slots in place, and ask no node: `df` may be polled by thousands of processes, and `status` must answer while nodes are stuck. `quota get` asks every node, and is exact.

## A tree that is in use

Comparing two directories' trees gives false `EXDEV`s while a walk is half done, so a rename then goes by their ancestors. I first meant to walk again until a pass changed nothing, but a name can slip past every pass.
Instead a rename tells the walker. If the walker dies, the treasurer starts again.

By reasoning, one window is left, and no test has met it. A directory leaves the tree on a node that has not yet heard of the walk, while a node that has renames something inside it. That inode is then charged to the tree that it has left.

## Cost

The main job on 4 nodes at 50 tasks/s, in quick builds, with three clusters side by side on four cores. These are the means for each task over three seeds. The third has a tree's quota with both limits.

| | Kernel's requests | Packets | Calls | Lock requests | Commits | Disk requests | Processor ms |
|---|---|---|---|---|---|---|---|
| Before quotas, the immutable flag and `STATX` | 60.0 | 50.3 | 8.40 | 6.73 | 4.75 | 11.8 | 14.4 |
| With them, and no quota | 58.6 | 50.3 | 8.36 | 6.75 | 4.80 | 11.8 | 13.9 |
| Inside a quota | 59.7 | 50.8 | 8.47 | 6.94 | 4.83 | 11.9 | 14.1 |

One cluster's figures differ by up to 7% between seeds, so this shows no cost, and cannot rule out one of 2%. Counting a tree of 52,585 inodes took 4.1 s.

The first build, on 24 nodes at 400 tasks/s, for each task, in this order. The machine grew busier from run to run, so the times say nothing. The events differ by no more than between the two runs without quotas.

| | Packets | Calls | Places written | Processor ms | p99 ms |
|---|---|---|---|---|---|
| No quota | 62.1 | 9.59 | 10.9 | 10.0 | 50 |
| A tree's and a user's, each with both limits | 63.3 | 9.94 | 11.3 | 11.7 | 90 |
| No quota | 63.0 | 9.83 | 11.2 | 12.6 | 76 |

Setting both quotas on 4,374 inodes took 0.18 s.

## Not done

- There are no soft limits, groups' quotas or metrics.
- `df` takes the few blocks of a node's own counts for free, once its slot has more than about ten accounts.
- What one slot has charged and another refunded stays in both, with any blocks that it takes.
- Blocks that a crash leaves lent are not charged until they are written.
- No farm larger than those above has run with quotas, and none has run the main job into its limit.
