# A witness for each group

**Each group's header has its version written to a second sector, and a header that is older than that is damaged.**
This is format 2. It costs one more sector written when a header is placed, and one more read, in parallel, when one is loaded.

## The problem

Checksums catch a block that was changed, but not a write that the disk lost. An old copy of a group's header passes every check,
and calls inodes and blocks free that are in use. If the node had such an inode cached it aborted with "has two owners". If it
had not, it wrote a new file over a live one and said nothing. An old copy of the group map was worse: the group looked new, and got
a blank header.

No test saw it, because all our damage was random bytes, and was done while no node ran.

## Options

| | Catches | Costs |
|---|---|---|
| Read each inode's sector before using it | Inodes only. File data has no header, so nothing tells a live block from a free one | A read for each create |
| The version in the lock's value at the master | Only while that master lives, and not across a restart | Nothing on disk |
| A second block in each transaction | Everything | A copy and a journal entry for each allocation |
| **A sector written beside each placement** | Everything, unless the disk loses both writes | Nothing for a transaction |

These were weighed by reading, and only the last was built. It needs no order between the two writes. Only a version that is durable
in a journal is placed, so after any crash and replay the header is at least as new as its witness.

The inode table filled its last block exactly, so it gave up one inode. Volumes of format 1 still mount, without witnesses.

## What else the test found

`glockworks-sim run decay` rots blocks and puts back old copies under running nodes. While only headers and the map decay, files
written earlier must stay exact. Then anything may decay, and no node may abort, hang or be fenced.

- Two of the first 300 seeds had a listing that was longer than was asked for. We guessed that a scribble had cut one item into two names,
  and made the verifier refuse that. The failure came back: the scribble had changed a name, and a node then added the true name to the same item.
  Such a listing now looks its names up, and reports damage if one is not where its hash says.
- A repair that had lost both the map and a header took the group for unused, and left its witness behind to condemn it later.
  A repair now counts a witness as a sign of use, which also finds the groups that an old map leaves out.

By reading: a damaged header in one of a node's own groups failed all of that node's allocations, and now costs only that group. An orphan
with a damaged tree was tried and logged twice a second, and is now left for `fsck`.

## Not caught

An inode or tree node that goes back is believed, and its old extents may be another file's by then. Catching that needs each
pointer to carry its target's version, so that every change would rewrite the path to the root and the directory above.
