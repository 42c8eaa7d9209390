+++
topic = "disk"
+++

# One B+tree for each inode, for everything

## The problem

An inode needs directory entries, extents, tiny files' bytes and extended attributes. Hosting adds receipts and
unsure links, and slots need lists of orphans and of things to free. Each needs splitting, verifying, journaling
and checking. An empty file may cost at most 1 KiB.

## Options

Only the last was built.

- **A structure for each purpose**: a hashed directory, an extent tree, attribute blocks. The most compact, but
  several algorithms to get right, and the inode's spare bytes must be divided among them in advance.
- **One tree for the volume.** Its upper nodes would belong to every inode's glock at once.
- **One tree for each inode, keyed by kind and number, with its root in the inode.** Every block has one glock,
  and whatever is small shares the inode's sector. A new kind is one short module: `PendingInode` was asked for
  when the rest was already written, and took about 30 lines.

Directories are keyed by a hash of the name, so a position in a listing never moves. The hash is keyed by the
volume, and names that collide share an item.

The tree is synchronous, over blocks that the caller supplies. A transaction that misses the cache is thrown away
and run again, so the tree has neither `await` nor rollback. Nodes are slotted pages that are compacted only when
they must be, because the journal pays for each byte that moves.

## Figures

At b17f6ac, three runs on a shared machine: 58,000 names of 16 bytes took 826 to 830 nodes, which is leaves about
70% full. Verifying a leaf as it is read takes 1.4 to 2.8 µs, and sealing it 0.2 to 0.3 µs.

## What it costs

- 13 bytes of key and bookkeeping an item: an extent takes 26 bytes, and an inode holds 13 before it needs a node.
- A leaf holds only three full inline chunks, so 4 KiB inline takes two blocks where an extent would take one.
  Inline data saves space only up to the 343 bytes that fit in the inode.
- A listing comes in hash order, so a program that then reads each inode visits them in no useful order.
