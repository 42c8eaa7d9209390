+++
topic = "speed"
about = "advances, and why a tile's writer does not write it to the disk"
+++

# One call for a fault, and blocks by the stretch

**A fault on a hot file makes one call, which enters the node in the record of losses, finds blocks for the holes and says where the pages lie. The host lends to the file 16 MiB at a time. A tile's bytes still go through the host.**

## The problem

Once [a tile's `msync` called no other painter](syncing-a-tile.md), a tile still made about seven calls to its host and five commits:

| Step | Calls | Commits |
|---|---|---|
| The entry in [the record of losses](a-record-of-losses.md) | 1 | 1 |
| Where the pages lie | 1 | |
| [A loan](lending-blocks-to-holes.md) for each of two windows | 2 | 2 |
| The write | 1 | 1 |
| Repaying each span, and the withdrawal | 2 or 3 | 1 or 2, shared |

The loans also left a frame in a piece for each tile. The aim was two calls, one commit, and four round trips in a row.

## The options

These are for the tile's step alone: 8 nodes, 512 processes, 40 tiles a second for 12 s. All five ran at once on the same four cores of a crowded machine, with `quick` builds, twice. Every answer was right.
The time is that of nodes, store and masters, idle work included. Each frame's first tiles, before it is hot, are in the counts too. The last three are switches in e30d8012.

| For each tile | Calls | Commits | Disk requests | Processor, ms | Median wait, ms |
|---|---|---|---|---|---|
| Loans | 6.8, 7.0 | 5.3, 5.2 | 10.2, 9.9 | 9.4, 8.2 | 9.6, 9.6 |
| **One call, advances, and a withdrawal that waits for a commit** | (lost), 3.2 | (lost), 3.4 | (lost), 8.3 | (lost), 6.8 | (lost), 7.8 |
| The same, but the withdrawal makes its own commit | 3.3, 2.8 | 3.9, 4.4 | 8.5, 9.7 | 7.9, 7.0 | 8.0, 8.0 |
| The second, and the writer writes its tile to the disk | 3.1, 3.2 | 3.5, 3.6 | 8.8, 9.0 | 7.6, 7.0 | 8.0, 8.0 |
| The second, and entries wait for no commit | (lost), 3.4 | (lost), 2.3 | (lost), 6.7 | (lost), 6.3 | (lost), 6.9 |

Two lines of the first run were printed over each other. A third run, of those two alone at 200 tiles a second, gave 2.8 and 1.8 commits, and 5.0 and 4.7 ms.
A whole task on 8 nodes fell from 19.6 calls, 8.8 commits and 20 disk requests to 15.0, 6.0 and 16, in one run each of `task-counts-rise`.

### The writer writes its tile

The first design had the host zero a stretch and commit it as written, so that a writer needed no call at all. An imitation of that had saved 1.5 and 3% of a task, before there were [checksums](checksums-of-data.md).
With them, a block that is written in place fails its old sum after a crash, and only the host can record the new one.

So the trial leaves the stretch unwritten. The writer forces its pages into those blocks, and then sends their sums, which commit with the change of the extent. No crash looks like damage, since such blocks read as zeros until then.
A page that a neighbour has written already has a sum, and still goes through the host.

It saved no call and no commit, added a disk request and a round trip in a row, and gained no time that could be measured. It would spare a host's link 64 KiB a tile, which may matter on separate machines. That was not timed.
It is also not safe as built. On a full volume a host zeroes a whole unwritten extent that it has no room to split, which would race with such a write.

### Entries that wait for no commit

A host can answer an entry at once if the record lists the whole farm, and a new host then asks everybody. That is 61734605, on release 0.6.0. The row above is an imitation, which keeps no list, so it shows the most that could be gained: about 0.4 ms, or 2% of a task in that build.

It was left out, because a sync then fails with nothing lost if the host dies and any other node goes too, or if the file's lock is taken before it has a new host. Mappers that hold a lock are killed for that.
No design can do without either the commit or that alarm: if only the host knew that a node was storing, and both die, nobody can say that it was not.

### Ranges at the host

They were not built. [An imitation](spans-of-pages.md#the-options) and a later one saved 6% and 2%, and a change of host would have to hand them over.

## The rules

- **A node counts on an advance's blocks only while the record has its entry. Unwritten ones go back only while the record has no living node's entry.** So no node has to be asked.
- The record lists the stretches, so any host can give them back. It does so once no fault has come for 2 s, and as it resigns.
- A stretch that already has unwritten blocks gets no advance, and an `fallocate` makes all advances permanent. Their blocks could not be told apart.
- There are no advances while seven eighths of the volume are used, or beyond a host's part of a quarter of the free room. It looks again every 10 s, and then takes the mappers' pages, so that they go on with loans.
- A withdrawal takes effect at once, but its answer waits up to 100 ms for a commit that is made anyway. A node that needs its entry again asks for that commit.

The first version of advances (5a5fe46c) took only the groups that its host already had, so small volumes got none. It never looked at the room again, and gave none to a file with a short header.

## The cost

- Loans remain, for files that are not hot, for volumes that are short of room, and for level 15. So this deletes nothing.
- A hot file shows up to 16 MiB more in `st_blocks` for each stretch in use, and 1 GiB at most. If its host crashes and no mapper is left to withdraw, that stays until the file is next mapped while hot.
- **The aim was missed by a call and a commit.** A tile has the fault's call, the write, and a withdrawal that nothing waits for. It has two commits. In a row are a master, the host, the disk and the host again, and each of the host's answers waits for a commit.

[The simulator's stories](../crates/sim/tests/scripts/tiles.rs) crash hosts and painters, and check that a sync fails exactly when a dead node had a page.
Of six safeguards that were taken out in turn, each failed a story: the test for entries, the keeping for `fallocate`, the wait for an entry's commit, the withdrawal at a close, the repayment at a resignation, and the look at the room.
