+++
topic = "disk"
+++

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

The inode table filled its last block exactly, so it gave up one inode. Format 3 has since replaced both formats.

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

## Tree nodes

**Since format 3, each pointer carries its child's stamp, and a child with any other stamp is damaged.** A node gets a new stamp at each change, from its
inode's version, which only rises. Every change rewrites the pointers above it, up to the inode. We had thought that too dear, but
[truncates](cutting-whole-branches.md) need the same path rewritten, and it costs no request to the disk.

So a tree node that goes back is always caught, unless every node above it and the inode go back with it. The call gets `EIO`, the log names the
block, and nothing is read, written or freed through it. The stamps must be equal, and not merely in order, so an *inode* that goes back is caught
too, wherever a node below it has changed since. `fsck` reports the mismatch, and a repair keeps what the nodes hold and lists that as a loss.

## Inodes

An inode that goes back has a good checksum, and if it has been truncated since, its extents may be another file's. Five ways to catch that were weighed.
A mixture of the second and the third [has since been built](bugs/old-inode-shows-other-file.md).

| Could catch it | Drawback |
|---|---|
| Its version in the directory's entry | Every write would change the directory too, under the directory's lock, and each further name. |
| A witness for each inode | One more write for each inode that is placed, and one more read for each that is loaded. Those are most of the main job's requests to the disk. |
| A witness only for inodes that have lost blocks | The old copy does not know that it has one, so every load would still have to look. |
| Asking the bitmap before a write | A block that another file has taken is marked, and so passes. The bitmap is also under another node's lock, and its copy on the disk is up to 30 s old, so sound files would fail. Freeing does check it: a block that is free already sets the group aside. |
| Its version at the lock's master | It is gone once no node caches the lock, which is when the disk is read. |

What other file systems do in the same case is from our knowledge of their formats; we did not try it on them.

| File system | An inode that goes back | A tree node that goes back |
|---|---|---|
| ext4, with metadata checksums | Believed: the old copy has a good checksum. Its extents are only checked not to lie in the file system's own metadata. | Believed |
| XFS, format 5 | Believed. A block has a log sequence number, but nothing says how new it must be. A scrub can find it by the reverse map. | Believed |
| GFS2 | Believed. Its inodes have no checksum either. | Believed |
| Btrfs, ZFS | Caught: they never write in place, and each pointer up to the superblock has its target's generation or checksum. | Caught |
| Glockworks | Caught if it has given up blocks since | Caught |

On ext4, XFS and GFS2 such an inode can show and overwrite another file's data. None of those three, nor Glockworks, notices when a block of file data goes back.
