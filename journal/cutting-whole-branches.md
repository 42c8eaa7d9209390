+++
topic = "disk"
about = "with what `statfs` shows"
+++

# Cutting whole branches

**A truncate, a punch or a deletion is one short transaction, whatever the size of the file.** It takes whole branches out of the file's
tree without reading them, and lists them in the node's slot as *offcuts*. The reaper takes them apart later, and needs no lock on the file
for that. This is format 3. The code is `format::tree::detach`, `format::offcuts` and `fs::space::reaper::offcuts`.

## The problem

A transaction must fit in the journal, so a truncate used to free a file's extents from the end, up to 1,024 at a time. That had two results.
A crash between two steps left a size that nobody had asked for, or half a punch. And since nobody may see those steps, the lock was kept
throughout: 1.6 s for 400,000 extents, and past the limit of 10 s for a few million. The tests crashed only beside small files.

## Options

These were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| List the inode as an orphan with its new size, and have the recovery finish the job | That ends the first result only. The lock would still be kept. |
| Leave the extents in place, and mark the range as dead | Every read, write and seek would have to know of dead ranges, and writes would split them without limit. `st_blocks` would be wrong until the reaper had finished. |
| Hand the extents to a new, nameless inode | Each tree node names its owner, so each would have to be rewritten. It also needs a free inode. |
| **List the branches in the slot** | Chosen. |

## How it works

Only the two paths to the ends of the range are read. Every child between them is taken out whole, from the root down. The order matters: a node
that loses children may merge with its neighbour, and if that neighbour were inside the range, its items would be removed one at a time after all.
What is left of the range then lies in two leaves. So a cut changes a few nodes of each level, and yields a few hundred offcuts at most.

`st_blocks` must be right at once, so **each pointer now counts the blocks under it**. Every change brings the pointers above it up to date,
which is also what [catching a lost write](a-witness-for-each-group.md#tree-nodes) needs. The inode's count is simply the sum of its root,
so the code that used to keep it step by step has gone.

The offcuts are a stack with rising keys. Pending frees are keyed by their first block, so a few hundred of them can change as many leaves of the
slot's tree, which is more than a small journal can take. A stack grows in one place.

The reaper reads an offcut's nodes with no lock on the file, because nothing changes them any more. But the cache files each block under its inode,
and a change to any of them makes that inode look unsettled. A demote of the file would then have waited for the reaper, and a fencing would have
reported a loss to a file that had none. So a node that is freed first moves to the slot's account. An offcut that turns out to be damaged is
logged and dropped, and its blocks stay marked until `fsck` has seen whose they are.

## Figures

One run of each on real mounts, on a busy machine. One node made a file of 400,000 extents, and another cut it down to ten pages.

| | Before | After |
|---|---|---|
| The truncate | 0.66 s | 0.02 s |
| Until the other node's `statfs` showed all the space | 6.7 s | 10.7 s |

So the blocks came back later, in this run. We did not find out how much of that was the machine's load.

## What it costs

- A pointer has 24 bytes, where it had 8. The root in a 512-byte inode has room for 9 children and not 16, and a node for 109 and not 192.
- A change to a leaf also changes each node above it. The inode was nearly always changed anyway, so this shows only in trees of three levels:
  directories of over about 700 names, and files of over 1,400 extents. There each commit has one more block to seal and place.
- **Volumes of formats 1 and 2 are refused**, with a message that says to copy their files. Their pointers have no counts, so to go on mounting
  them would have meant keeping the old truncate beside the new one.

## Tests

`a_cut_takes_exactly_its_range_and_reads_little` holds the tree to a model. In the simulator, `long_scans` has a bystander beside a truncate and a
punch of 20,000 extents each, crashes at eight moments of both, and a truncate on a full volume.

# What `statfs` shows

**A node counts what its own reaper is about to free as free already.** Its own writes, truncates and deletions therefore show at once. This is
true enough for that node, since a write of its own that finds no room waits for the reaper. A slot inode's `blocks` includes all that the slot
lists, so this needs no new counter. A deleted file is left out while it is open anywhere.

Other nodes' changes at first showed up to 3 s late. [Now every node is asked](bugs/statfs-is-late.md).

| To be exact | Why not |
|---|---|
| Keep one counter under a cluster lock | Every write on the farm would pass through that lock. |
| Wait for the reaper | It would wait for other nodes' groups, and would end the pause that lets one commit free many files. |

GFS2 asks nobody: each node keeps its own changes apart, and adds them to the shared total every 30 s unless it is told otherwise.
