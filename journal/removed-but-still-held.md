+++
topic = "kernel"
+++

# Inodes that are removed but still held

**Conclusion.** An inode that a working directory or an `O_PATH` descriptor holds is kept like an open file, by the open lock. To learn that a file is held,
we ask the kernel to drop it when its lock leaves, and see whether it has. A directory's removal is announced to every node, and returns only when no kernel
shows a path for it.

## The problem

No request says that a program holds an inode in these ways, so it was freed half a second after its removal. Opening it again through `/proc` then gave `ESTALE`,
and `fstat` showed whatever the kernel had last seen. `getcwd` gave the old path for good. The races knew of the first and the last, and counted them apart.

Two more failures had one cause. A directory was moved and then removed, and the kernel kept its old parent as `..`. One of them was reported as a wrong listing,
only because the judge had by then taken one directory for the other.

## Options

| Option | Verdict, by reasoning |
|---|---|
| An open lock for every inode in every kernel's cache | Millions of locks on each node, and no space comes back until the kernels are short of memory |
| The reaper asks every node before it frees anything | With 96 nodes that all delete, it is 18,000 calls a second even when they are batched |
| Send each node the final attributes | It does not keep the data, and a later `fchmod` would be seen on one node only |
| Ask our own kernel when the inode's lock leaves | No message, and a lock only for what is really held. **Chosen** for files |

`FUSE_NOTIFY_PRUNE` drops an inode that nobody uses, and a second notification then says whether it is still there. Its pages and attributes were being recalled
anyway. A node that holds an open lock for this reason asks again ten times a second, and so does one whose last handle has just closed (`fs/src/locking/in_use.rs`).

An inotify watch holds an inode too, and at first kept a deleted file's space for as long as it lasted. But it holds no entry. So after a second we
look for the inode's name, and let it go if the kernel has none.

In the main job on 6 nodes, about 3,500 tasks made us ask at most 4,038 times. In 21 of those the file was held, which cost one lock request each.

## Directories

A directory is held by every name that is cached in it, so that test would cost a lock for nearly all of them. But `getcwd` needs a message in any case.
So the remover commits, and then tells every node while it still has the locks. Each discards the kernel's entry, takes the open lock if the directory is
still held, and answers. That is skipped for a directory whose lock has never left its node.

Both notifications that remove an entry need the kernel's lock on the parent, whose holder may be waiting for the remover. But the kernel checks a cached
name without any lock. So a thread of ours walks through the entry, is made to start over with `ESTALE`, and is told that the name has gone (`mount/src/cache/removed.rs`).

Removing 311 directories that two other nodes had seen took 2.2 s, where it had taken 1.5 s, on a busy machine.

## What is left

- **Two kernels cannot discard their entries at one instant**, and `getcwd` can be neither held up nor asked about. So while the `rmdir` runs, one node can
  give `ENOENT` and another the path just afterwards. The races do not excuse that. Aimed at it, 2 of 335 showed it while the remover's own kernel came last.
  It now goes with the others, and none of 740 has shown it since.
- Before Linux 6.18 the kernel cannot be asked, so such inodes are freed as before. So are those of a fenced node, and any past 65,536 on one node.
  `stat` is then answered from the kernel's copy of the attributes.
- [Slow nodes, and a remover that crashes](bugs/getcwd-keeps-removed-path.md), were dealt with later.
