+++
topic = "proof"
+++

# Testing the rules at the kernel's edge and the gateways

This is a model's work. It had written none of the changes since 0.6.0. It read parts of them, and tried them on real mounts of one busy machine, with one kernel. Most trials ran once, for some seconds, so they say little of rare races.

## What was found

| Bug | In 0.6.0 |
|---|---|
| [A small write through an `io_uring` gives `EAGAIN`](bugs/small-ring-write-is-refused.md) | No |
| [A poll for a directory's free `flock` never succeeds](bugs/polled-directory-lock-never-comes.md) | No |
| [On a published file, a `flock`'s unlock drops a description's lock](bugs/published-flock-drops-description-lock.md) | It had no published files |

## What was seen, and not filed

- **`close` does not commit a truncate or a punch.** After `O_TRUNC`, `ftruncate` or a punch, a close, and the node's fencing, the old bytes were back. [The design](closing-commits.md) leaves these out, but the manual says only "writes".
- **Writes of 3 MiB through an `io_uring` were cut short about four times in ten,** with two nodes writing separate ranges of one file and a third reading. No other kind of call was. The manual allows a short write, but does not say that a ring's keeps no lock.
- **A plain open of a directory waits** while a listing's descriptor on its node has a `flock`, and another node has one too. It had not returned after 4 s, and did at the unlock. It needs [the known two holders](bugs/listing-handle-lock-two-holders.md).
- **With the reserve spent, more readers of holes fail than in 0.6.0**: `read` through an earlier handle, `sendfile`, and a private mapping. The manual says so.
- **Every write to a loop device over a file of the volume gave `EIO`,** in 0.6.0 too. The rig's daemons cannot see the kernel's threads, so this is probably [the refusal of outsiders](bugs/outsiders-are-refused.md). It was not traced. Where they can, the first bug above may reach loop devices too.

## What held

| Rule | What was tried |
|---|---|
| Long writes | `write`, `pwrite`, `pwritev`, `O_DIRECT`, `O_SYNC`, `sendfile` and AIO, of 4 KiB to 4 MiB, from two nodes to separate ranges of one file. None was short or refused. Nor were `splice` and `copy_file_range` between another node's changes, or `cp`, `cat` and Python's `copyfile` beside a reader. Only results were judged, and not whether overlapping calls mix |
| `close` commits | The node was paused and fenced just after the close of: a new file in a folder that three nodes had written, a mapped store, an append, a linked `O_TMPFILE`, a file renamed while open, and a file closed by `exit`. Each was whole |
| Plain opens of directories | Walkers that open and sync each directory, `rmtree`, `sync DIRECTORY`, `tar`, `cp -a`, `flock`, `git` and `rsync --fsync`, on several nodes, and opens of directories that were being moved or removed. None hung or failed falsely. Also under an overlay, with the mount point covered, and after a lazy unmount |
| Turns | One holder only, after the directory was moved, renamed, replaced or removed, or its parent moved, removed or closed. A waiter got the lock across a rename, and in a container |
| Renames and links | About 10,000 `RENAME_NOREPLACE`, `RENAME_EXCHANGE` and `link` calls on six names, from four nodes. No unexpected error, no file lost, counts right, and `fsck` clean |
| One writing side, for the farm | Exchanges, access mode 3, `removexattr`, `lchown`, `fchmod`, a pipe's mode and reopening through `/proc`, before and after a fencing. Renames and `rmdir` of a name that the kernel still took for the farm's, or for absent. All gave `EROFS` |
| One writing side, for a gateway | Links in, renames out, `mkdir`, `O_TMPFILE`, and changes to the root, as root on its mount. All gave `EROFS`, but for root's `mkdir` at the top, which is how it publishes |

`hand-over` was only read. No call was sent by SMB or NFS, and no old kernel was tried.
