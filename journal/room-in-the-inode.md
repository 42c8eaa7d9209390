+++
topic = "disk"
+++

# Room in the inode

**A time of birth, a quota tag and more flags use fields that each type of inode leaves empty.** The inode's 32 flags were all taken, and an old inode's root may fill the rest of its sector.

| Option | Verdict |
|---|---|
| A longer inode, told by its magic number | Two layouts for good. Old files could never be given a tag or a flag without moving their root to a block, which a full volume refuses. New ones would hold 16 fewer bytes inline |
| An item in the tree | A `stat` of a large file or directory would read a leaf, and a lock's value would not have it |
| **Unused fields** | Chosen. A directory has no size and no writer's turn, and nothing else has entries or a parent. Each pair is 16 bytes, and zero on every volume of format 4 |

The other two were not built.

Code that may meet either type of inode reads `Inode::bytes` and `Inode::names`, and not the fields.

## Showing the time of birth

Not built. Once FUSE's `STATX` is served, the kernel sends it in place of `GETATTR` for every caller that asks for the time, as `stat` and Rust's library do.
It would need all the care that `GETATTR` has for sizes and permissions, in the kernel's model too. `Attributes` has the time already, on every node.
