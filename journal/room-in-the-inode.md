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

Once FUSE's `STATX` is served, the kernel sends it in place of `GETATTR` for every caller that asks for the time, as `stat` and Rust's library do.
It needs all the care that `GETATTR` has for sizes and permissions. So the mount turns it into a `GETATTR` as it arrives, and turns the reply back as it leaves, and nothing in between knows the difference.
A lookup's reply has no time of birth, so the first such call on each inode is one more request. Programs that call `stat` or `fstat` pay nothing. The kernel's model never sends `STATX`.

## The immutable flag

The kernel never learns of a FUSE inode's flag, so `fs` enforces it. One check at the end of each transaction, as for [quotas](quotas.md), would have been a single rule. But a claim changes a hot directory's names without touching its inode, and a host's half of a rename must not be refused after the sender's.
So each call checks under its locks, beside its permissions, and only writes are checked in their transaction.
