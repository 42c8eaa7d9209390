+++
topic = "files"
+++

# Transactions that never wait

**The problem.** A change such as a rename touches several blocks, any of which may have to be read
from the disk, and may need a free block from a group whose lock is elsewhere. Meanwhile the journal
must be able to commit at any moment, because a demote may be waiting for it. And any step can fail.

**Options.** Only the third was built; the first two were rejected by reasoning, not by measurement.

1. *Asynchronous tree code with a mutex for each inode, and a barrier for commits.* A commit then waits
   for the slowest open transaction, which may be waiting for a lock whose holder is waiting for a
   commit. That is the shape of several deadlocks in the catalogue of known races. Failures half way
   need undo.
2. *Reserve and load everything first, then change.* It needs a second description of each change, to
   know what it will touch, and the two drift apart.
3. *A synchronous closure on private copies.* When it meets a block that is not cached, or needs room,
   it stops and says what it wants. The copies are dropped, the thing is fetched, and it runs again.

**Why the third.** A node is one thread, so such a closure is atomic with no mutex. Errors need no undo.
A call can be dropped at any `await`, which is what lets one timeout around it keep the 30 s promise.
A host runs 96 nodes' work on one directory with no queue of its own. The price is copying each changed
block (4 KiB at most) and redoing the work before a miss, which is small beside the disk read itself.

**One writer.** One task does all of a node's writes, in two steps for each commit: data and old blocks
in place, then the record. So there is no race between a checkpoint, a reused block and a commit. The
price is that placing old blocks rides on commits that callers wait for, so it goes 32 blocks at a time.

**Three images of a block.** The cache keeps a dirty block as it is now, as last sealed (to log only
the difference), and as last durable (to write in place). The third turned out to be what a host needs
too: it answers lookups and `stat` from the durable image, at once, and still shows nothing that a
crash could undo. Waiting for the next commit instead would have put a flush into every path walk
through a hot directory.

**Freeing is always deferred.** A transaction only notes freed blocks in its own slot. That keeps other
nodes' groups out of every call, and a block cannot be reused until its release is durable.
