+++
topic = "files"
+++

# A lock for each page

**The problem.** Many nodes map one frame, and each writes a tile of 4 to 28 pages. Neighbouring tiles
share a page. Nodes on different pages must not flush each other, and a tile must not cost a round trip
for each page. A fault does not say how far the tile goes.

**Options.** The third was built. The others were reasoned about only.

1. *True byte ranges at the master*, which split and merge. A second lock protocol, with its own
   conversions, cancels and rebuilds to get right.
2. *One glock for each 64 KiB.* Cheap, but two nodes on different pages of a chunk flush each other,
   and in the main job nearly every tile straddles a chunk.
3. *One ordinary glock for each page*, with all the locks of an inode on one master, so that any number
   travel in one message.

**Why the third.** The machines are those that the model checker has already been through, and a lock
costs little in each. The kernel's read-around asks for 32 pages; they are *tried*, in one message, and
never taken from another node. If one is refused the read fails, and the kernel asks again for just the
page that it needs, which does wait. A node gives its pages back at its last close, so the next node's
try usually succeeds.

Long runs are now locked as [spans](spans-of-pages.md), which split into these locks where nodes meet.

**When neighbours work at once**, as they do at saturation, the tries fail and every page costs a callback
and three round trips. The mapping step's p99 was 1.1 to 1.5 s. Saturated `render` on 24 nodes and 96 processes,
on a busy machine, alternately:

| Change | Before, tasks/s | After |
|---|---|---|
| Let a window that follows a faulted page take its locks (`b779f4a`) | not measured alone | |
| In its place, claim 16 pages at the second fault in a row, and keep their bytes ready; refuse a third window (`d6fb553`) | 272, 264 | 367, 474 |
| Claim without holding some pages while waiting for others (`f98fcb7`) | 660, 545, 524 | 661, 636, 602 |

The first was a wrong guess. I believed that after a refused window the kernel would try another from the
next page on. It keeps the failed pages in its cache and asks for each alone, so the rule hardly ever applied.
A claim can overshoot and flush a neighbour once; claims are rationed so that this cannot go on. The step's
p99 is still about 0.5 s in those runs, and I do not know all of why.

**Writes go through the host.** Nearly every write to a hot file allocates, and all of them change its
time, so the host is involved anyway. Sending it the bytes makes that one round trip and one commit,
in place of allocate, write, flush and confirm. The price is that one host bounds a hot file's write
bandwidth. Reads ask the host where the pages are, and go straight to the disk.

**Truncation.** The kernel suspends a file's writeback while a change of size is unanswered, so that
change must never wait for its own node's recall. Growing goes ahead of the demote. Shrinking needs the
inode exclusively; if the node itself has dirty mapped pages of a deferred file, there is no order that
works, and after 3 s the call fails with `EBUSY` rather than hang. That is a known gap. The next idea is
to keep the node's own page locks across the conversion from DF to EX, so that it needs no recall.

That idea is not enough: if another node's request for EX is ahead in the queue, it still needs our pages.
A better one, reasoned about and not built, is to shrink without leaving DF. The node becomes the host,
which holds the size still, and takes the lock of every page that is to go. Its own dirty pages need no
recall: the kernel drops those past the end, and the rest keep their locks. What stopped us: it takes a
lock for each page cut off, holes included; it must overtake a demote of one of its own pages that has
already begun; and two nodes that shrink at once, each with dirty pages in the other's range, still wait
for each other, so `EBUSY` would become rarer but not go.

**What was built** needs no change to the locks. Reading the kernel's truncate showed that it first asks for the
attribute `security.capability`, before it suspends writeback. The mount takes that as notice, recalls the file's
writable pages, and gives out none until the truncate is over. Two nodes can then shrink at once while both store
(`two_nodes_can_shorten_a_hot_file_while_both_are_storing_to_it`). It also closed a second gap: a truncate that failed part
way could not take its dirty pages back before it answered, and they showed again if the file was regrown at once.
The kernel skips the question between an `fallocate` and the next `stat`, so `EBUSY` stays for that case, and there
the calls after a failed truncate wait for its recall. That case was [closed later](outside-suites.md).
The notice is now [a request of its own, under the kernel's lock](notice-of-a-truncate.md), and `EBUSY` is gone.
