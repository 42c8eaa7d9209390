+++
topic = "kernel"
about = "and what only seemed so"
+++

# What FUSE leaves no way to do

This is a reading of the bugs that were open at the time. Many of its cures have since been tried, and some of its verdicts proved wrong.
For how a bug stands now, see its own file in [the index](README.md#open-bugs).

**Conclusion.** Most of what a first reading found has been mended. Of the grave bugs that are left, only two have no cure: a direct read from another
file system into a shared mapping, and the killing of all of a node's processes at once. The first loses data, so it stays a bug although GFS2 has it too.
**Locks on directories and locks counted from the end of a file both seemed curable.** The second has been cured, and [the first in part](bugs/directory-lock-two-holders.md). One rule would end parts of five more entries: serve no caller that the daemon cannot see.

A difference from a local file system may stay only if FUSE leaves no way round it, or if GFS2 differs in the same way. Even then it may
never be lost data, a way past permissions, or two winners. "It would be slow" does not count as having no way.

These verdicts are by a reader who wrote none of the code. Nothing was run for them, and **none of the cures had been tried**.
A function marked † was not read, and the last section says [what was](#what-was-read).

## Since mended

| Bug | Where |
|---|---|
| `RWF_APPEND` overwrote appends, and our own reads into mappings were lost | [What a request leaves out](what-a-request-leaves-out.md) |
| A punch wiped a store, or a later write | [Punching beside stores](punching-beside-stores.md) |
| A reader saw zeros in place of an append | [Readers of a growing file](readers-of-a-growing-file.md) |
| Another node's growth gave `SIGBUS` or a false end | [Telling readers of growth](telling-readers-of-growth.md) |
| A truncate of a mapped file gave `EBUSY` | [Notice of a truncate](notice-of-a-truncate.md) |
| A call on a path gave `ESTALE` | [A second pass that cannot lose](a-second-pass-that-cannot-lose.md) |
| A removed inode gave `ESTALE`, and `getcwd` kept its path | [Removed but still held](removed-but-still-held.md) |
| Old owners, modes and attributes were believed | [Late replies and old modes](late-replies-and-old-modes.md) |
| A lock outlived its `close`, and `ETXTBSY` was missing | [Locks that end with a close](locks-that-end-with-a-close.md) |
| One call's deadline failed others, which is now rarer but not ended | [Outages and jams](outages-and-jams.md) |
| A crash left a truncate part way, and `statfs` was late | [Cutting whole branches](cutting-whole-branches.md) |

## The five that matter most

### A lock on a directory: there are two ways

`fuse_dir_operations` has no entry for locks, so the `flock` call grants them by itself. GFS2 is right here, since `gfs2_dir_fops` has one.
[The earlier study](locks-on-directories.md) says that only a change to Linux will do, and that a BPF hook cannot wait for other nodes. Both claims are too strong.

Both ways below have since [been tried](bugs/directory-lock-two-holders.md#what-was-tried), and the nodes now [take turns](locks-on-directories.md#what-is-built).

- **An exact way, where BPF security hooks are on.** `flock` calls `security_file_lock` first, for unlocks too, and a program on that hook may sleep. It may call
  `bpf_get_file_xattr` (since Linux 6.8), which sends us an ordinary `GETXATTR` and waits. So let it ask for a reserved name on our directories, and return our error.
  The daemon reads the call's arguments from `/proc`, and learns the handle by an `ioctl` on a copy of the caller's descriptor. It takes the cluster lock before
  it answers, and frees it at the unlock or at `RELEASEDIR`. An open then costs nothing. A long wait in the hook may delay the unloading of other BPF programs.
- **A safe way everywhere.** Before it answers `OPENDIR`, the daemon takes a `flock` of its own that blocks whatever this node has no cluster lock for. Nodes normally keep
  that cluster lock shared and cached, so listings and shared locks go on as now. A blocked caller shows in `/proc/locks`† with the mode that it wants, and the daemon then
  fetches that mode. A node gives its lock up once its own `flock` has been granted. The price is that `LOCK_EX` with `LOCK_NB` is refused while another node has the
  directory open. That is a wrong error, which the rule allows, in place of two winners, which it does not.

### A record lock counted from the end: there is a way

`flock64_to_posix_lock` adds the kernel's cached size, and asks for no newer one. `fuse_lk_fill` sends only the resulting range. So a lock can cover
the wrong bytes. GFS2 has the stale size too, since `gfs2_lock` gets the same finished range, but this is two winners.

`fuse_setlk` keeps no record in the kernel, so the range is ours to correct, and [that is now done](bugs/lock-from-end-two-holders.md).
Only one wrong error is beyond us: a range that would start before zero by the old size gets `EINVAL` before we are asked.

### A direct read from elsewhere into a shared mapping: the page cannot be kept, but its store can

`invalidate_inode_pages2_range` drops a page whoever has pinned it, and `fuse_launder_folio` lets it go whatever we answer. `fuse_file_mmap` drops all pages at
every mapping of a direct handle, and `fuse_direct_io` those in the range of every write. A backing file would keep its pages, but we would hear of no fault on it, and so could not keep nodes coherent.
But a pinned page passes through write-back before it is dropped, and [is retained then](bugs/pinned-page-loses-store.md).

### Killing all of a node's processes at once: there is no way without a survivor

A thread that waits for a page in `fuse_notify_store` or `fuse_reverse_inval_inode` cannot be killed, and keeps its device open. `fuse_dev_release` aborts only at the last close.
`fuse_check_timeout` would abort by itself, but counts waits for record locks too. So [the authors are right](the-supervisor.md#a-second-look). The survivor can be the
service manager, with a command that forces the mount off after the service has stopped. GFS2 serves its pages in the kernel, and has no such case.

It has a second effect. `fuse_chan_abort` drops no pages, so with nobody left to purge them, **existing mappings go on showing old data** after the node has been fenced.
A forced unmount does not change that. The survivor would have to kill the programs that map the volume.

### An inode that the disk puts back: this is not FUSE's doing

It is no difference from a local file system, since it needs a disk that undoes a confirmed write, and ext4† and XFS† believe such an inode too. So does GFS2: `gfs2_dinode_in` checks its address
and its shape, and no version. A way exists, which is [a witness for each inode](a-witness-for-each-group.md#inodes). It has since been [built for inodes that have given up blocks](bugs/old-inode-shows-other-file.md).

## One rule for callers that we cannot see

`fuse_fill_creds` gives a thread the number zero only if it is outside the mounter's process namespace and all those beneath it. A daemon in the machine's own namespace sees every container.
**So such callers are [refused](bugs/outsiders-are-refused.md).** That ends their lost reads into mappings, their misplaced appends,
their zeros, their `ESTALE` and their `ENOENT` from `getcwd`.

## The other bugs

| Bug | Is there a way? | GFS2 |
|---|---|---|
| `RWF_APPEND` lands in a hole at an old end | **Yes, to an error.** The request lacks the call's flags, but a write in doubt can get `EAGAIN` over a hole, as it does over data. | It is worse. `gfs2_file_write_iter` lets the lock go before it picks the offset. |
| A punch with an edge inside a page can lose a store | **Yes, to an error.** `fuse_file_fallocate` zeroes an edge in place after our reply. Refuse such a punch if it spans pages and this node has the file open for reading and writing, and make such opens wait while one runs. | It is right. `gfs2_fallocate` holds the lock that `gfs2_fault` needs. |
| A punch gives `EBUSY` or `EOPNOTSUPP`, or a slow one fails a fault | **No.** `fuse_file_fallocate` and `fuse_do_setattr` keep faults out only for DAX files. These are clear errors, and may stay. | It is right, as above. |
| A reader that we do not know sees zeros in place of an append | **Yes.** `filemap_read` and `filemap_splice_read` take the page before the size. Wait for every runnable thread of the machine before a raise, as is done before hiding an end. It was turned down only for its cost. | By reading it has the same race, since `gfs2_file_read_iter` first tries with no lock. |
| Zeros past the end, after another node's shrink | **Yes, to an error.** Refuse the one page that is still handed out. The writer raises the size in `fuse_write_update_attr`†, which we cannot stop. | It changes sizes under the cluster lock. |
| A wrong end after a host's crash | **Yes.** Whoever recovers the host can tell the watchers before the file's lock is granted again. | It is worse, since `sendfile` goes by the cached size with no fault at all†. |
| A wrong end, or 2^62, for a thread that stands still | **No**, once the size has been hidden: `fuse_file_llseek` reads it after our reply. Not hiding it trades that for an old end. | It has no hidden size. |
| Both owners are refused during a `chown` | **No**, while the kernel checks modes: `fuse_do_setattr` refuses by the cached owner. Without `default_permissions` it would ask us, but then no name could be cached. | It judges under the cluster lock†. |
| `ESTALE` after 3 s with no processor | **Only by letting one caller hold up other nodes without end.** `retry_estale`† allows one more pass. | It looks again under the cluster lock†. |
| `getcwd` differs between nodes for a moment | **No.** It sends no request†, and two kernels cannot change at once. | It tells other nodes nothing until their next lookup†. |
| `sched_setscheduler` gives `EPERM` during a loan | **Yes.** The loan is ours. Lend only to threads that have used the mount, or let the starved caller's wait end in `EIO`. | It lends nothing. |
| A removed inode gives `ESTALE` before Linux 6.18 | **Probably.** Keep it until `fuse_evict_inode` reports it, and hurry that with `fuse_reverse_inval_entry`. Space would come back later. | It keeps the inode, by a lock that each cached copy holds. |
| `ETXTBSY` is missed when execute bits change | **Yes, and [it is done](bugs/running-program-opened-for-writing.md).** Take the cluster lock at every open for writing, whatever the mode. | `gfs2_open` does nothing about it across nodes. |
| Stores are lost when all masters are away | **Yes.** Answer the write-back, and keep the pages in the daemon until a master is back. | It waits without end†. |
| A hidden end makes `FIONREAD` wrong, or gives `SIGXFSZ` | **Yes for an idle file**, whose end is hidden only for speed. **No once the lease is lost**, since `generic_write_checks`† runs before any request, and the other choice is a false end of file. | It has no hidden size. Its `FIONREAD` goes by an old one†. |
| A starved reader slows appends on all nodes | **Only by giving up the page cache for such readers.** Otherwise the wait is what keeps the zeros away. | It does not wait, and has the race above. |
| A call gets `EIO` for the sake of another, or a fault outlasts the 30 s | **We cannot tell.** No request says which kernel lock a thread waits for. The threads' stacks might narrow it down. | It has no deadlines†. |

## What stays

The first three rows are the differences that `docs/semantics.md` has gained, and all may stay. The rest are from the first reading, and were not judged again.

| Difference | Why there is no way |
|---|---|
| Two rare transfers give `EAGAIN`, and `RWF_NOAPPEND` can give `EOPNOTSUPP` | A request carries neither the call's flags nor its buffer's address. These are clear errors. |
| A starved caller holds up growth, a `chown`, or changes of names | `fuse_do_setattr` and `fuse_lookup`† install a reply when its thread next runs, and nothing can withdraw it. On GFS2 a starved holder of a lock holds up other nodes too. |
| After a loss, `syncfs` keeps failing for callers in another process namespace | They cannot be told apart. It is a clear error. |
| A long append is [cut short](bugs/long-append-is-torn.md) | `fuse_direct_io` sends one piece at a time, and none is marked as the last. The next piece can wait without end for a fault in the user's buffer, so other nodes cannot be kept out meanwhile. |
| The file position after [appends that race](bugs/racing-append-position-is-wrong.md) | `fuse_direct_write_iter` fixes the position before it sends anything, and the reply carries only a length. Passthrough sends a request first, but excludes cached handles and mappings. |
| inotify, leases, FIFOs and sockets stay within a node | No request is sent for them, and `fuse_notify` has no message for a file's events. |
| `F_GETLK` gives a process id of another machine | The answer has no room for a machine's name. |
| A frozen machine shows cached pages as it wakes | A load from a mapped page runs no code at all, and programs can be scheduled before we are. |
| Paths wait for a name's timeout | `fuse_reverse_inval_entry` needs the directory's lock, whose holder may be waiting for the other node. `fuse_notify_inc_epoch` needs none, but detaches mounts. |
| `getcwd` is late | It sends no request. The mover could wait for every kernel, but it holds its own kernel's rename lock meanwhile, which `__d_unalias` needs. Two movers on two nodes would wait for each other. |
| Callers outside the daemon's process namespace are refused | A request carries one user, one group and a thread number, which is zero for them. |
| Old kernels, and `syncfs` without a loop device | `fuse_fill_super_common` turns `syncfs` on only for a mount with a block device. The other limits are features that those kernels lack. |

The limits on locks, open files and waiting writes stay, since each gives an error or a short count. So does `ENOSPC` in allocated
space when the store's own disk is full, which a local file system on a thin volume also cannot prevent.

## What was read

No whole tree was at hand, so the files come from several versions, and none is known to be the Linux 7.3 that the tests run on. Ages are judged from the code.

| Age | Read |
|---|---|
| Recent | FUSE's `notify.c`, `req.c`, `req_timeout.c` and `iomode.c`, the abort and release in `dev.c`, and BPF's calls for extended attributes |
| About 6.17, in a renamed copy | The direct transfers, write-back, `mmap`, locks, seeks and `fallocate` of FUSE's `file.c` |
| 6.9 to 6.14 | `fuse_permission`, the first half of `fuse_do_setattr`, and the `flock` and `fcntl` calls |
| 5.10 to 5.16 | The attributes, eviction and invalidation in FUSE's `inode.c`, and most of GFS2's `file.c` |
| Much older | GFS2's `glops.c`, of about 2017, and `invalidate_inode_pages2_range`, of 2007 |
| In excerpts only | `filemap_read`, `filemap_splice_read`, `fuse_dir_operations`, `flock64_to_posix_lock`, and the list of hooks that may sleep |
