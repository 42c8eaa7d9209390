# What FUSE leaves no way to do

**Conclusion.** About half of what `docs/semantics.md` listed as differences from a local file system are bugs, and are now in the
README's "Known to be broken". Several can lose data, show wrong data, or give two winners.

A difference may stay in that list only if FUSE leaves no way round it, or if it is a plain limit with a clear error. Even then it may
never be lost data, a way past permissions, or two winners. "It would be slow" does not count as having no way.

These verdicts are by a reader who wrote none of the code. Nothing was run for them, and **none of the cures has been tried**.
`fs/fuse/file.c` and `notify.c` were read in a recent version, and `dir.c` in one of 2018. The other functions were read only in
excerpts. Those marked † were not read at all, and the verdict there rests on the reader's knowledge of them.

## Bugs that can lose data, show wrong data, or give two winners

| Bug | What decides it in the kernel | How it could be ended |
|---|---|---|
| `RWF_APPEND` can overwrite another node's appends, and `RWF_NOAPPEND` is ignored, even on one node | `fuse_write_flags` sends the descriptor's flags and not the call's. The offset is the kernel's own idea of the end. | [Since ended](what-a-request-leaves-out.md), by looking up what the caller asked for. |
| A direct read into a shared mapping can lose its data | `fuse_get_user_pages` pins the page, and `fuse_reverse_inval_inode` drops it all the same. Every read through a writable handle is direct. | [Since ended](what-a-request-leaves-out.md#reads-into-mappings) for reads from our own volume. For those from another, experiments found no way. |
| A punch wipes a store that the same node makes during it | `fuse_file_fallocate` clears the cached range after the reply, and keeps faults out only for DAX files. | Refuse to punch while this node can have writable pages of the file, and fail the writable fills that come during a punch. A clear error is allowed; a lost store is not. Since [mostly ended another way](punching-beside-stores.md). |
| A shrink or a punch whose caller gets no processor for 2.5 s loses its hold. A fault can then fail, or a later write be zeroed | `fuse_do_setattr` and `fuse_file_fallocate` change the cache whenever their caller next runs. | The 2.5 s are ours. Past them, give the lock up, but hand out none of the affected pages on this node until the caller has run. A fault would get an error, and nothing would be zeroed. That has [been built](punching-beside-stores.md#a-caller-that-is-starved). |
| Zeros can be read past the end, after another node has shortened a file that this node is extending | `fuse_write_update_attr` raises the size whenever the writer next runs. | Treat an extending write like a shrink: keep another node's truncate waiting until the writer has run. |
| A cached `read` can show zeros in place of an append that it races | `filemap_read`† takes the page first and the size afterwards. A recall does not wait for a reader that has the page. | Give direct handles to the readers of a file that may grow. Or have the recall of a last page fill in the new bytes first, with the true size. Since [mostly ended another way](readers-of-a-growing-file.md). |
| What another node has added to a file gives `SIGBUS`, or a false end of file, until a `stat` | `filemap_fault`, `filemap_splice_read`†, `generic_copy_file_checks`† and `fuse_direct_IO` go by the kernel's size, and send no request. | `fuse_notify_store` raises that size. Growth could wait while each node that has the file open does so. That costs a round to all of them for each append that starts a page, and for `sendfile` to be exact, for every append. [Since built](telling-readers-of-growth.md). |
| Two nodes can both hold a lock on a directory | `fuse_dir_operations` has no entry for locks, so the kernel grants them by itself. | We know [no acceptable way](locks-on-directories.md), not even to give an error. It needs a change to Linux. It is listed as a bug because it is two winners. |

## Bugs that give a wrong error, or a late answer

| Bug | What decides it in the kernel | How it could be ended |
|---|---|---|
| A truncate of a mapped file can give `EBUSY`, and the next `EIO` | `fuse_set_nowrite` stops writeback for the whole request, so dirty pages cannot be recalled then. | `fuse_retrieve` copies cached pages out with no writeback, so stores made before the call could be saved. Or answer `ESTALE` to a truncate by path, and clean the file before its second pass. Neither covers every case. Since [ended another way](notice-of-a-truncate.md). |
| A call on a path can give `ESTALE` | `retry_estale` allows one more pass. `__d_unalias` gives that error if it cannot get the rename lock at once. | [Ended](a-second-pass-that-cannot-lose.md) by freezing what the second pass looks into, except for callers outside the daemon's process namespace. |
| A removed inode that only a working directory or an `O_PATH` descriptor refers to gives `ESTALE` | No request says that it is in use, but `fuse_evict_inode`† says when it no longer is. | Free a removed inode only when every kernel that had it has forgotten it, as other FUSE file systems do. `fuse_notify_prune` hurries that up. Since [ended](removed-but-still-held.md). |
| `getcwd` can keep the path of a directory that another node has removed. The races saw that after 2.2 s | It sends no request, but `fuse_notify_delete` can mark the directory as gone. | Tell every node of the removal, as is done for a move. Only the moment that this takes cannot be avoided. Since [done](removed-but-still-held.md#directories), without that notification. |
| The new owner can get `EPERM`, if its node took over 3 s to answer the `chown` | `fuse_do_setattr` judges by the cached owner before it sends anything. | The 3 s are ours. The `chown` could wait until that node has answered or has been fenced, as a recall does. [Ended so](late-replies-and-old-modes.md). |
| `access`, `chdir`, opening a FIFO and a walk through a cached name can go by an old mode. This is known [by reading](checking-permissions-again.md#what-is-left) only, and was in no list | `fuse_do_setattr` installs its reply however late, and `fuse_permission` then asks nobody. | Hold back the attributes until the late caller has provably run, as is done for sizes. [Ended so](late-replies-and-old-modes.md). |
| `fstat` can be out of date just after `open(O_PATH)` or `chdir`, if the caller was starved in the lookup | `fuse_reverse_inval_inode` does nothing for an inode that the kernel does not have yet. | Give no timeout to the attributes of an inode that is new to the kernel. That costs one more request for each. [Ended so](late-replies-and-old-modes.md). |
| A `flock` or open file description lock can be refused just after its holder's `close` has returned | `fuse_file_release` queues its request, and does not wait for the answer. | [Since ended](locks-that-end-with-a-close.md). Before a lock is refused, the holder's node deals with all that its kernel has queued. |
| A program that runs on one node can be written to from another, with no `ETXTBSY` | The document said that no request is sent. One is: `fuse_send_open` passes on the flag that marks an open for execution. | [Since ended](locks-that-end-with-a-close.md#etxtbsy) for files with an execute bit, by a cluster lock for such an open. |
| A call that runs out of time can fail others that only seemed to be in its way | Nothing tells us which kernel lock a thread waits for. | We know no exact way: see [one deadline](one-deadline.md#what-is-left). It is a bug because the aim was to fail only those that really waited. |

Three more had nothing to do with FUSE. Two of them were listed as choices.

- **A crash could leave a long truncate part way.** It is now [one transaction](cutting-whole-branches.md).
- **`statfs` was a few seconds late.** A node's own changes [now show at once](cutting-whole-branches.md#what-statfs-shows).
- **An inode that the disk has put back to an older copy is believed**, though a tree node no longer is. It can show another file's data,
  with no error, as on ext4, XFS and GFS2. [A witness for each group](a-witness-for-each-group.md#not-caught) says what it would take.

## What stays

| Difference | Why there is no way |
|---|---|
| A long append is split | `fuse_direct_io` sends one piece at a time, and none is marked as the last. The next piece can wait without end for a fault in the user's buffer, so other nodes cannot be kept out meanwhile. A machine's setting can raise the limit, but not remove it. |
| The file position after an append | `fuse_direct_write_iter` fixes the position before it sends anything, and the reply carries only a length. |
| inotify, leases, FIFOs and sockets stay within a node | No request is sent for them, and `fuse_notify` has no message for a file's events. Leases go to `generic_setlease`. |
| `F_GETLK` gives a process id of another machine | The answer has no room for a machine's name. |
| A frozen machine shows cached pages as it wakes | A load from a mapped page runs no code at all, and programs can be scheduled before we are. |
| Calls wait for a starved caller | `fuse_do_setattr` and `fuse_lookup`† install a reply when its thread next runs, and nothing can withdraw it. Only the waits stay, and their `EIO`. |
| Paths wait for a name's timeout | `fuse_reverse_inval_entry` needs the directory's lock, whose holder may be waiting for the other node. `fuse_notify_inc_epoch` needs none, but detaches mounts. |
| `getcwd` is late | It sends no request. The mover could wait for every kernel, but it holds its own kernel's rename lock meanwhile, which `__d_unalias` needs. Two movers on two nodes would wait for each other. |
| Callers in another process namespace | A request carries one user, one group and a thread number, which is zero for them. They are refused with `EACCES` or `EPERM`, and never let in. |
| Old kernels, and `syncfs` without a loop device | `fuse_fill_super_common` turns `syncfs` on only for a mount with a block device. The other limits are features that those kernels lack. |

A writable handle's bypass of the page cache is a choice, and is now listed as one. It changes the speed, and no answer, apart from the
read into a mapping above. No access times, `nosuid` and `nodev` are options that local file systems have too.

The limits on locks, open files and waiting writes stay, since each gives an error or a short count. So does `ENOSPC` in allocated
space when the store's own disk is full, which a local file system on a thin volume also cannot prevent.
