# The journal

One entry for each decision that mattered: the problem, what was tried, and what failed.
After them come the bugs, [open](#open-bugs) and [fixed](#fixed-bugs).

An entry tells how things stood when it was written, and its figures are of the code of that time. [ARCHITECTURE.md](../ARCHITECTURE.md) and
[docs/](../docs/) describe the present, and [performance.md](../docs/performance.md) has the present figures.

## Decisions

**Locks**
- [One exchange for every recovery](one-exchange-for-every-recovery.md)
- [Holding and blaming](holding-and-blaming.md), and [who is to blame for a late demote](blame-for-a-late-demote.md)
- [A deadline for a whole call](a-deadline-for-a-whole-call.md)
- [One deadline, passed down with the call](one-deadline.md)
- [Outages and jams](outages-and-jams.md)
- [Record locks only rise at the master](record-locks-only-rise-at-the-master.md), and [bounding them](bounding-record-locks.md)
- [Measuring the locks](measuring-the-locks.md)

**Membership and fencing**
- [Who writes the view](who-writes-the-view.md), and [when etcd forgets](when-etcd-forgets.md)
- [Leases from the disk](leases-from-the-disk.md)
- [Detecting failures without fencing the healthy](detecting-failures.md), and [shortening the stall](shortening-the-stall.md)
- [A link's health is its progress](health-is-progress.md), and [errors that outlasted their cause](errors-that-outlasted-their-cause.md)
- [A thousand nodes](a-thousand-nodes.md): what was measured, what only simulated, and what gives out first
- [Running a cluster on one machine](running-a-cluster-on-one-machine.md)

**The block store and the network**
- [Making writes durable](making-the-stores-writes-durable.md), and [hiding restarts](hiding-store-restarts.md)
- [A store that fills](a-store-that-fills.md)
- [Its threads](the-stores-threads.md), and [its processor time](the-stores-processor-time.md)
- [Fencing on a real SAN](fencing-on-a-san.md), which has no store
- [Which cryptography](tls-provider.md)

**On disk**
- [A journal of byte ranges](byte-range-journal.md)
- [One tree for each inode](one-tree-for-each-inode.md), and [cutting whole branches](cutting-whole-branches.md) out of it, with what `statfs` shows
- [Fixed inode tables](fixed-lazy-inode-tables.md), and [a witness for each group](a-witness-for-each-group.md)
- [Repairing a volume](repairing-a-volume.md), and [growing one without telling anyone](growing-without-telling-anyone.md)
- [fsck at full size](fsck-at-full-size.md), and [thirty million files](thirty-million-files.md)

**The file system**
- [Transactions that never wait](transactions-that-never-wait.md), and [scans in stretches](scans-in-stretches.md)
- [Names in a hot directory](names-in-a-hot-directory.md), and [a rename in doubt](renames-in-doubt.md)
- [A lock for each page](a-lock-for-each-page.md)
- [A shrink and its last block](a-shrink-and-its-last-block.md)
- [Writing into space that was set aside](writing-into-space-set-aside.md)
- [Searching a full volume](searching-a-full-volume.md), and [what the reaper cannot free](what-the-reaper-cannot-free.md)

**The kernel's side**
- [A FUSE layer of our own](a-fuse-layer-of-our-own.md)
- Recalling [pages](recalling-pages.md) and [names](recalling-names.md)
- [Names that change during a call](names-that-change-during-a-call.md), [a second pass that cannot lose](a-second-pass-that-cannot-lose.md), [directories that move](directories-that-move.md), [inodes that are removed but still held](removed-but-still-held.md), and [exact times in a hot one](exact-times-in-a-hot-directory.md)
- [Sizes that come late](sizes-that-come-late.md), and [one gate for them](one-gate-for-sizes.md)
- [Punching beside stores](punching-beside-stores.md)
- [Notice of a truncate](notice-of-a-truncate.md), and [the kernel's own truncate](the-kernels-own-truncate.md)
- [Readers of a growing file](readers-of-a-growing-file.md), and [telling them of growth](telling-readers-of-growth.md)
- [Checking permissions again](checking-permissions-again.md), and [late replies that brought old modes back](late-replies-and-old-modes.md)
- [What FUSE leaves no way to do](what-fuse-leaves-no-way-to-do.md), and what only seemed so
- [The supervisor](the-supervisor.md)
- [What a sync answers for](what-a-sync-answers-for.md), and [hearing of `syncfs`](hearing-of-syncfs.md)

**Running it**
- [Mounting from fstab](mounting-from-fstab.md)
- [What an ordinary user could do](what-an-ordinary-user-could-do.md)
- [A hostile user](a-hostile-user.md), and [a second attack](attacking-as-an-ordinary-user.md) by somebody who wrote none of the code
- [A short queue in the kernel](a-short-queue-in-the-kernel.md)
- [Changes that land twice, late, or in the wrong place](changes-that-land-twice-or-late.md)
- [What a request leaves out](what-a-request-leaves-out.md): `RWF_APPEND`, and reads into mappings
- [Locks that end with a close](locks-that-end-with-a-close.md), with `ETXTBSY`; and [locks on directories](locks-on-directories.md)
- [Looking into a stuck farm](looking-into-a-stuck-farm.md)

**Speed**
- [What the fixes cost](what-the-fixes-cost.md), and [earlier measurements](earlier-measurements.md)
- [The baseline](baseline.md)
- [Where the main job's time goes](where-the-main-jobs-time-goes.md)
- [Carrying the peak](carrying-the-peak.md)
- [A busy host goes first](a-busy-host-goes-first.md)
- [An inode's sector comes with its lock](a-value-with-the-lock.md)
- [Moves between directories: one host for both](moves-between-hot-directories.md)
- [Fewer requests for each task](fewer-requests-for-each-task.md)
- [An event loop of our own](an-event-loop-of-our-own.md)
- [Streaming one file](streaming-one-file.md)
- [Bounce against defer](bounce-against-defer.md)
- [Round trips on separate machines](round-trips-on-separate-machines.md)

**Proof**
- [Checking the lock machines](checking-the-lock-machines.md)
- [The simulator](simulator-runs.md), and [the bugs that it found](bugs-found-by-the-simulator.md)
- [A model of the kernel](a-model-of-the-kernel.md), under which the simulator runs the real mount
- [Judging from outside](judging-from-outside.md), [bugs planted for the audit](planting-bugs-for-the-audit.md),
  [those that it found](bugs-found-by-the-audit.md), and [the soak runs](soak-runs.md)
- [Checks of the numbered promises](promise-checks.md), by an outside recorder
- [Independent testers](testers.md): what they found, and the leads that are left
- [Racing every pair of calls](racing-every-pair-of-calls.md), and [two gaps in the audit](two-gaps-in-the-audit.md): syncs of names, and slow runs
- [Auditing separate machines](auditing-separate-machines.md)
- [Checking the SAN from outside](checking-the-san-from-outside.md)
- [xfstests and pjdfstest](outside-suites.md)
- [Fuzzing without coverage](fuzzing-without-coverage.md)
- [Changes to tests, checked by someone else](changes-to-tests.md)

## Open bugs

They are in the order of the [known issues](../README.md#known-issues).

**Lost data**
- [A store to a pinned page of a mapping is lost, though `msync` returns 0, if a pin that the daemon cannot see, such as an `ioctl`'s, meets a flood of stores, or the page could not be retained, as when the node's lease lapses](unseen-pin-loses-store.md)
- [A store to a pinned page reaches the file late, and can undo a later truncate, or all or part of a later write](late-store-is-merged-late.md)
- [A punch that starts or ends within a page can wipe a store that another thread makes during the call after that thread has seen its zeros, or show it old bytes after zeros](punch-edge-is-not-atomic.md)
- [A mapping loses a store, and shows the bytes from before it again, while another thread on that node punches the range](lent-page-brings-old-bytes-back.md)
- [An old copy of the disk is believed if all processes stop at once and the copy is under 5 s older, or is from the moments in which over 256 nodes left together](recent-copy-of-disk-believed.md)
- [A SAN device that has gone back by less than half a second is believed until a node misses its last renewal, and for good if none does](device-goes-back-unnoticed.md)
- [`fsync` through a new handle succeeds for a file whose mapped stores were lost when its node's daemon died](fsync-hides-lost-store.md)
- [A read-only remount that bypasses the helper hides a loss from `syncfs` and `umount`](direct-remount-hides-loss.md)
- [On a device that only an agent fences, a format or a repair that has stood still can still write late](stalled-tool-cannot-be-fenced.md)
- [`fsync` misses another node's store to a mapping of a hot file](fsync-misses-store-after-one-open.md)
- [SQLite in WAL mode loses sight of a committed transaction when its node crashes while another has the database open](sqlite-wal-hides-commit.md)
- [Damage that the disk does not report is believed if it changes a file's data, or puts an inode back to an older copy](silent-damage-is-believed.md)

**Two holders of one lock**
- [A program that lost a lock in a fencing can still store to a mapping of another file, or load from a read-only one, if another program on its node brings the page in](lost-lock-leaves-some-mappings.md)
- [A daemon that took its lock before it forked and gave up root can go on changing other files after it has lost the lock in a fencing](daemon-escapes-lost-lock.md)
- [After a daemon's restart, a script or a child that relied on a lost lock can still change files](restart-spares-holders-helpers.md)
- [A `flock` on a directory holds only within one node](directory-lock-two-holders.md)
- [A lease (`F_SETLEASE`) can have a holder on each node](lease-two-holders.md)
- [A file is run and open for writing at once if a master is full, or the node that runs it is fenced](full-master-loses-etxtbsy.md)

**Stale or wrong data**
- [`sendfile` stops at a file's old end on a node that is fenced, while one of that file's pages is locked](locked-page-keeps-old-end.md)
- [Mappings and `sendfile` show old data for seconds if a node with gigabytes mapped is cut off from the node that fences it, on a farm with no fence agent](big-cache-stale-mapping.md)
- [Mappings and `sendfile` show old data for good, and `fstat` can give an old size, if a node's daemon, supervisor and undertaker are killed together, on a farm with no fence agent](killed-node-stale-mapping.md)
- [Mappings show old data for good if root aborts a mount's connection by hand](aborted-connection-stale-mapping.md)
- [A machine shows old pages for a second, and believes an old reply when it wakes from a freeze past its lease, on a farm with no fence agent](frozen-machine-stale-mapping.md)
- [Cached names, attributes and mappings are briefly stale after a suspend to RAM that bypasses systemd](suspend-gives-stale-reads.md)
- [An asynchronous append whose pieces cannot be counted is torn](uncounted-append-is-torn.md)
- [Another node's truncate or write comes between the pieces of a long write](long-write-is-split.md)
- [A write through an `io_uring` that races another node's growth gives `EAGAIN`, or is taken for an append](racing-ring-write-is-in-doubt.md)
- [A write through an `io_uring` at an offset of 2^62 is appended](far-ring-write-is-appended.md)
- [The file position is wrong after an append that overlaps another node's change of the size](racing-append-position-is-wrong.md)
- [A cached read shows zeros in place of an append if its thread has sent no request for the file, and loses its processor at one point in the kernel](unknown-reader-sees-zeros.md)
- [A cached read shows zeros past the end if a write on this node overlaps another node's truncate](zeros-past-the-end.md)
- [`stat` or `SEEK_END` gives 2^62, or an old size for 50 ms if its thread stands still as the node's lease ends, or a reply is overtaken](hidden-end-is-seen.md)
- [`FIONREAD` counts from an old size while another node's truncate is under way, and `sendfile` can stop at one just as a crashed host's recovery ends](fionread-beside-truncate.md)
- [`FIONREAD` on one node misses bytes that it has counted on another, while the write that adds them is under way](fionread-beside-growth.md)
- [`FIONREAD` misses what other nodes have written since its own node died or was fenced](dead-mount-gives-old-fionread.md)
- [A hot file can grow after an append to it has given `EIO`, if the host had done it and was still waiting](failed-write-is-seen-late.md)
- [`getcwd` gives `ENOENT` or tildes, and mounts beneath a directory are detached in some races with another node's move of it](getcwd-fails-beside-moves.md)
- [`getcwd` keeps a removed or old path on a node that is fenced](getcwd-on-fenced-node.md)
- [`getcwd` can give an old path just after another node's rename, and during its `rmdir`](getcwd-lags-behind-rename.md)

**What one user can do to others**
- [A user holds up a directory on all nodes, 3 s at a time by starving calls that have had to start over](starved-second-pass-holds-directory.md)
- [A reader that is starved within a read slows a log's appends on all nodes by seconds if its user cuts its loans of a processor short, or until they give `EIO` if none reaches it](starved-reader-holds-up-appends.md)
- [A starved program's `sched_setscheduler` gives `EPERM`, and its child can shed niceness while the node is lending it a processor](loan-refuses-scheduler-calls.md)
- [A starved program keeps real-time priority if the daemon and its undertaker are killed or frozen together while it has a loan of a processor](loan-outlives-undertaker.md)
- [A user slows a node for its other users with many starved threads or a flood of closes](starved-threads-slow-a-node.md)
- [Other users can read three files in the folder of `up`](up-leaves-readable-files.md)
- [A stranger can use up a port's bandwidth, or displace a member's first handshake by flooding it](stranger-keeps-port-busy.md)
- [A user can delay the start of a supervisor or an undertaker, or the reopening of a SAN device, by holding the lock of `/proc` itself](user-delays-supervisors-start.md)

**Hangs, crashes and healthy nodes that are fenced**
- [A saturated farm of 96 nodes went on giving `EIO` after a fault had ended](crowded-farm-stays-jammed.md)
- [A semaphore or mutex in a mapped file wakes no waiter on another node](futex-stays-on-its-node.md)
- [Every node empties its cache, which stalled a busy farm for 16 s, if the store is away for over a second](store-restart-empties-caches.md)
- [Programs cannot be killed if a node's daemon, supervisor and undertaker are killed together](killed-node-leaves-unkillable-programs.md)
- [Calls give `EIO` if a master dies, or a holder is stuck, while etcd has no quorum](dead-master-stays-without-etcd.md)
- [Others get `EIO` if one recall hangs on a node that also has a long job (for up to a minute), or while the disk is slow for all (for up to ten minutes)](stuck-holder-is-excused.md)
- [A call outlasts 30 s if it is already old, and queues in the kernel behind another user's slow call](long-queue-outlasts-deadline.md)
- [A starved program holds up other nodes for up to 3.6 s, or until they give `EIO` if it is in a `chmod` or has a page locked](starved-caller-holds-up-other-nodes.md)
- [A node stops, and gives `ENOTCONN`, if its supervisor dies while the node has no lease](busy-supervisor-is-not-replaced.md)
- [A poor link slows the farm, and nobody is fenced, if it is under 70 ms late, drops only packets over 16 KiB, is a SAN's and takes under a second, or spoils only a data connection that is never quiet](poor-links-are-not-graded.md)
- [One failure has cost other nodes 12.6 s, and 22.5 s on a SAN, at the farm's peak or on busy machines](failure-costs-over-ten-seconds.md)
- [One file that is out of reach holds up a node that rejoins](slow-reopen-holds-up-node.md)
- [A node is fenced if a thread keeps a page locked for a minute, and no loan of a processor reaches it](long-locked-page-fences-node.md)
- [A node can stand still, and be fenced if a program loses its processor while it frees a small inode, and no loan of a processor reaches it](event-loop-waits-for-starved-program.md)
- [A healthy node may be fenced when faults overlap, all masters are away, or a thousand members leave together](overlapping-faults-fence-nodes.md)
- [Every node is fenced if etcd is restored from a backup that is later than a snapshot to which the disk was put back](undated-etcd-backup-fences-nodes.md)
- [A healthy node is fenced if it gets no processor for 5 s, or writes on a new SAN path, or if etcd is emptied just as a master starts and a node joins](paused-node-is-fenced.md)
- [An overloaded machine can collapse if it runs many nodes, and all of their jobs have a niceness of 10 or more](nice-farm-collapses.md)
- [A very fast scan can take a node past its memory budget, and a rebuild a master](scan-exceeds-memory-budget.md)
- [A block that the disk cannot read stops `fsck`](unreadable-block-stops-repair.md)
- [A repair that was killed leaves the store read-only to NBD tools](killed-repair-blocks-restore.md)
- [One bad sector can make nodes refuse the right disk as old if it has sectors of 4 KiB and over 224 slots are in use](shared-ledger-copy-goes-back.md)
- [Commits wait on a full store if more nodes then mount for the first time than its reserve has MiB, which is usually at least 64](many-late-nodes-eat-reserve.md)
- [A call waits until a frozen daemon wakes before Linux 6.9](old-kernels-frozen-call.md)
- [A wait of 10.9 s, 270 broken connections, an abort of the store and a soak that did not end were each seen once under heavy load](untraced-failures.md)

**False errors**
- [A sync or a `close` gives `EIO`, mostly though nothing is lost, if another node changes a sector during or within a second of a direct read into its mapping, or a write through `/proc/PID/mem`](overwritten-late-store-gives-eio.md)
- [After a crash, a sync gives `EIO` though nothing was lost](crash-raises-false-alarm.md)
- [A call gives `EIO` before its 25 s in an outage of over 5 s, or beside its user's other slow calls, if some thread has been blocked in the kernel for 25 s](early-eio-in-outage.md)
- [`cp` and `sendfile` give `EIO` while a program on that node has the file mapped through a handle that a fencing broke](stale-mapping-fails-copies.md)
- [An `exec` gives `ETXTBSY` while an open for writing on its node is being refused](refused-writer-refuses-exec.md)
- [A healthy node's rename, create or `stat` gives `ESTALE` if it is held up in its second try, and loses again](rename-behind-fencing-gives-estale.md)
- [Both the old and the new owner are refused during a `chown`, and the new one just after a fencing](chown-refuses-both-owners.md)
- [An open file description's lock is misreported](description-lock-is-misreported.md)
- [A `chown` that names neither owner nor group keeps the set-id bits](chown-of-nothing-keeps-set-id.md)
- [A rename onto a directory gives `EINVAL` if another node has just moved the target out from beneath the source, and this node's kernel is slow to follow](cached-source-gives-einval.md)
- [A rename gives `EEXIST` for two files that were never there together if another node moves both in and out several times during the call](returning-name-gives-eexist.md)
- [A ring's `mkdir` can give `ESTALE`, a ring's or a 32-bit removal `EACCES`, and a write to a mapped loader `ETXTBSY` if the daemon cannot read kernel stacks](no-stacks-give-false-errors.md)
- [A punch gives `EBUSY` or `EOPNOTSUPP`, and a slow punch or shrink fails a fault or the next sync, while threads of its node fault on the range](punch-beside-faults-gives-ebusy.md)
- [An append under `RLIMIT_FSIZE` gets `SIGXFSZ` while its node has no lease](hidden-end-kills-appender.md)
- [A full volume gives `EIO` or `SIGBUS` in place of `ENOSPC`, and writes take seconds, while other programs keep freeing a little, or on an overloaded farm](full-volume-gives-eio.md)
- [A very large repair of a full volume is unsafe to interrupt, or is refused](repair-outgrows-reserve.md)
- [`grow` brings back groups that a repair gave up after both superblocks had gone back](repaired-volume-revives-groups.md)
- [A volume that was formatted again with fewer slots is refused as old](fewer-slots-make-disk-look-old.md)
- [`up` and `status` give false reasons when another version has written the view](upgrade-is-misdiagnosed.md)
- [A range of user numbers that a node does not know of can deny everybody record locks](unknown-user-numbers-deny-locks.md)
- [A write gives `ENOSPC` though it has room in allocated space on a full store, with 0.2% free, or just after another node made room](full-store-refuses-allocated-space.md)
- [A lock gives `ENOLCK` if its `struct flock` is in secret memory](secret-range-gives-enolck.md)
- [`msync` gives `EIO` though nothing is lost if a program that uses AIO and has a direct file open stores to more of a mapping than the daemon can retain, or one direct read fills that much](suspect-flood-fails-sync.md)
- [A program's store to a mapping breaks its own write lease when the page is written back](store-breaks-own-lease.md)
- [A removed inode behind `O_PATH` or a working directory gives `ESTALE` before Linux 6.18, or past 65,536 of them](removed-inode-gives-estale.md)
- [Shared writable mappings are refused before Linux 6.18, or without loop devices](old-kernels-refuse-mappings.md)

## Fixed bugs

Earlier ones have no file of their own, and are told in the entries above: see first those found by [the simulator](bugs-found-by-the-simulator.md),
[the audit](bugs-found-by-the-audit.md) and [the races](racing-every-pair-of-calls.md), and [what FUSE only seemed to forbid](what-fuse-leaves-no-way-to-do.md#since-mended).
These have scripts, in `tests/bugs/answers` and `tests/bugs/hangs`:

| Earlier bugs | Told in | Scripts |
|---|---|---|
| Synced appends turned to zeros, stores to mappings were lost, and sizes were old | [One gate for sizes](one-gate-for-sizes.md) | `zeroed-appends`, `lookup-eats-mapped-stores`, `stat-loses-store`, `growth-eats-mapped-stores`, `otrunc-stale-size`, `sigbus-inside-file`, `mtime-undone` |
| `fsync` confirmed what a fencing had undone | [What a sync answers for](what-a-sync-answers-for.md) | `fsync-after-fence`, `fsync-after-slow-flush` |
| Nodes disagreed about a store that a full volume had refused | [Changes to tests](changes-to-tests.md#stores-that-a-full-volume-refused) | `full-volume-store` |
| `syncfs` confirmed nothing | [Hearing of `syncfs`](hearing-of-syncfs.md) | `syncfs-confirms-nothing` |
| An `fcntl` lock vanished, a split lock hung the farm, and a waiter got errno 512 | [Bounding record locks](bounding-record-locks.md) | `lost-write-lock`, `split-lock-hangs-farm`, `errno-512` |
| Two nodes won one rename, a live directory was dead, and a link count was wrong | [Names that change during a call](names-that-change-during-a-call.md) | `rename-two-winners`, `live-directory-dead`, `stale-link-count` |
| A moved directory gave `ESTALE`, and kept its old `..` | [Directories that move](directories-that-move.md) | `moved-directory-estale`, `stale-dot-dot` |
| Users got past modes, owners and the sticky bit | [Checking permissions again](checking-permissions-again.md) | `open-after-chmod`, `chmod-by-old-owner`, `sticky-directory` |
| A link that dropped large packets stopped the farm | [A link's health is its progress](health-is-progress.md) | `mtu-black-hole` |
| A stranger on the store's port left every mount dead | [Errors that outlasted their cause](errors-that-outlasted-their-cause.md) | `store-port-squatter` |
| A full disk under the store ended a daemon, and stuck its fencing | [A store that fills](a-store-that-fills.md) | `store-disk-full` |
| Killing a daemon with its supervisor left programs that could not be killed | [The supervisor](the-supervisor.md) | `killed-node-hangs` |
| `grep`, `listxattr` and a deep rename got their node fenced | [Scans in stretches](scans-in-stretches.md) | `grep-fences-node`, `listxattr-fences-node`, `deep-rename-fences-node` |
| A user made other users' calls give `EIO` | [One deadline](one-deadline.md) | `eio-for-everyone` |
| A starved page fault got its node fenced | [A hostile user](a-hostile-user.md) | `starved-fault-fences-node` |

Each later one has a file:

- [A node that was killed whole could not be started again](abandoned-mount-blocks-restart.md)
- [A bad sector in a free slot kept nodes from working](bad-free-slot-blocks-mounts.md)
- [A mapping that had lost its lock stored over the new holder's data](lost-lock-keeps-mapping.md)
- [A program that had lost its lock went on changing what the lock guarded](fenced-sqlite-spoils-journal.md)
- [An unlock that a fencing cut short did not give the lock up](unlock-at-fencing-stays-lost.md)
- [One user's idle lost lock stalled another user's server](lost-lock-stalls-busy-server.md)
- [One user's lock on an inherited descriptor stopped all users' jobs](lost-lock-stops-launchers-jobs.md)
- [A lock's new holder was taken for the old one](lost-lock-stops-new-holder.md)
- [A user with no right to a file made others' mappings of it give `SIGBUS`](long-maps-deny-others-pages.md)
- [A user who blocked its own list of mappings stopped all of another user's changes](stuck-maps-stop-others-writes.md)
- [A holder whose first thread had ended still stored over the new holder's data](ended-first-thread-keeps-mapping.md)
- [A program that had lost its lock with its daemon spoiled the next holder's data](restarted-mount-forgets-lost-locks.md)
- [A restart uncovered the mount point](bare-mount-point.md)
- [A node that was slow to open its files again gave their handles up for good](slow-reopen-breaks-handles.md)
- [A blank record in the ledger skipped a replay](blank-ledger-skips-replay.md)
- [A blank record in the ledger spared a machine the fence agent](blank-record-spares-fence-agent.md)
- [A second mount spared a machine the fence agent](second-mount-spares-fence-agent.md)
- [Growing a restored volume brought back the groups that it had abandoned](regrown-volume-revives-groups.md)
- [One person could take all the threads that read callers' memory](blocked-looks-hold-up-locks.md)
- [One user's blocked searches lost another's store to a pinned page](blocked-searches-lose-pinned-store.md)
- [Users who blocked the search for pins together lost a store in silence](users-in-league-lose-pinned-store.md)
- [A busy file's calls failed for a thread that was waiting elsewhere](busy-node-fails-returning-thread.md)
- [The lease queued behind the node's own data](busy-store-link-fences-writers.md)
- [Recalls queued behind waits that a user controlled](busy-threads-fence-node.md)
- [A call gave `EIO` as the store came back from a pause of 12 s](chmod-in-outage-gives-eio.md)
- [A change of owner had three deadlines](chown-outlasts-deadline.md)
- [`chown` waited for a member that served no calls](chown-waits-for-lock-client.md)
- [A `close` after a fencing failed and kept its locks](close-after-fencing-keeps-locks.md)
- [A lock outlived a close that queued behind other requests](close-behind-reads-keeps-lock.md)
- [A `close` that failed and kept its locks](close-that-fails-keeps-lock.md)
- [Many closes of a mapped file got the node fenced](closes-of-mapped-file-fence-node.md)
- [A user could swap the configuration, which names a command that root runs](configuration-under-users-folder.md)
- [A copy of the disk from the middle of a clean stop was believed](copy-from-clean-stop-believed.md)
- [A pin that no search could find lost its store after five seconds](counted-pin-loses-store.md)
- [After a crash, young files needed a search of their whole directory](crash-in-big-directory.md)
- [Many nodes on one machine spent it on searching its threads](crowded-machine-collapses.md)
- [A node failed its calls for a thread that was waiting on another node's mount](other-mounts-caller-fails-calls.md)
- [One block that the disk could not read stopped every recovery](unreadable-sector-stops-farm.md)
- [An append that a crash had undone came back when its file grew](lost-append-returns-in-hole.md)
- [A passing failure of reads left a node giving `ENOSPC`](read-outage-leaves-enospc.md)
- [A lock's holder in a `chroot` escaped by using a descriptor again during the look](jailed-holder-escapes-lost-lock.md)
- [A program that polled a lock file freed a daemon that had lost the lock](polled-lock-frees-daemon.md)
- [A program that closed a file during the look was taken for the holder of its lost lock](closing-reader-is-taken-for-holder.md)
- [A dead descriptor, or an `O_PATH` one, was taken for a lost lock](dead-descriptor-is-taken-for-lost-lock.md)
- [`grow` blanked the map that guards live groups, so a second `grow` wiped them](cut-growth-wipes-live-groups.md)
- [After a crash, `fsync` failed for a hot file whose store another node had synced](hot-file-fails-fsync.md)
- [A repair still called a sound volume damaged if a node woke just before the plan](repair-condemns-waking-node.md)
- [A load from a page that was kept from its node never ended](failed-page-faults-for-ever.md)
- [An unlock after an append and a relative seek freed the wrong bytes](unlock-after-relative-seek-frees-wrong-bytes.md)
- [`umount` reported a loss after a node had written everything back and left](clean-end-fails-umount.md)
- [With one unreadable group header, a full volume stalled a mapped file](unreadable-header-stalls-full-volume.md)
- [`grow` spared a dead mount's machine the fence agent](grow-spares-agent.md)
- [`grow` wiped live groups if both superblocks had gone back](grow-wipes-live-groups.md)
- [A second mount spared its machine the fence agent by joining again](rejoined-sibling-spares-agent.md)
- [A damaged group map still gave `ENOSPC` on a disk that had been formatted before](damaged-map-on-used-disk.md)
- [A node that woke during a repair stopped that repair](waking-node-stops-repair.md)
- [A passing failure of reads made a healthy node call the right disk old](read-outage-makes-disk-look-old.md)
- [An unlock after an append freed the wrong bytes, and two nodes held one range](unlock-after-append-frees-wrong-bytes.md)
- [`umount` of a dead mount succeeded, though the crash had lost files](umount-of-dead-mount-hides-crash.md)
- [A new program's first call lasted 40 s, on a machine with several nodes](new-program-is-overtaken.md)
- [An unlock gave `ENOLCK`, and the lock stayed held](failed-unlock-keeps-lock.md)
- [`linkat` gave `ESTALE` through the handle of a file that was freed during a fencing](fenced-link-gives-estale.md)
- [`linkat` still gave `ESTALE` after a fencing, through `O_PATH` or into a removed directory](fenced-path-link-gives-estale.md)
- [One bad bit in the group map made an empty volume full](damaged-map-gives-enospc.md)
- [The runbook's cure for a majority of etcd that had lost its data did not work](etcd-majority-does-not-start-empty.md)
- [Searches of the machine's threads waited for the table of mounts](searches-wait-for-mount-table.md)
- [The search for starved threads spent its rests in a busy loop](resting-reliever-spins.md)
- [After a crash, a synced young file had times from before it was made](young-file-has-early-times.md)
- [A damaged journal header kept a dead member from being recovered](damaged-header-stops-replay.md)
- [An open file description's lock gave `EDEADLK`](description-lock-gives-edeadlk.md)
- [A wait that had been interrupted gave another process `EDEADLK`](interrupted-wait-gives-edeadlk.md)
- [Closes that each had a deadline of their own](exit-outlasts-deadline.md)
- [An `fcntl` deadlock over two files was never found](fcntl-deadlock-of-two-files.md)
- [A node was fenced for losing the disk after it had the disk again](fenced-after-disk-returned.md)
- [`fstat` gave a size of 2^62 after a fencing](fenced-fstat-gives-huge-size.md)
- [A rename gave `ESTALE` as its node was fenced](fenced-rename-gives-estale.md)
- [A fencing hid the ends of files under a running `stat`](fencing-hides-end-at-once.md)
- [`FIONREAD` gave nothing for a log that was left open](fionread-of-idle-reader.md)
- [A starved program freed a large inode, and the node was fenced](freed-cache-fences-node.md)
- [A store whose disk had stopped got the one busy node fenced](frozen-store-disk-fences-writer.md)
- [A holder that waited long for a fault elsewhere was fenced](holder-outwaits-its-excuses.md)
- [A hung node was excused by waits that had nothing to do with it](hung-node-is-excused-too-long.md)
- [A replay failed if a journal's records ran on for more than a lap](journal-under-old-header.md)
- [A node that unmounted while flushes stalled was fenced](leaving-node-is-fenced.md)
- [A program kept real-time priority when the daemon was killed](loan-outlives-daemon.md)
- [A starved thread's page got its node fenced](locked-page-fences-node.md)
- [A healthy node was fenced six seconds after the store's link had stopped losing packets](loss-leaves-connection-crawling.md)
- [A node whose flushes alone stalled was never fenced](own-flushes-stall.md)
- [A call outlasted 30 s in a long queue of short waits](short-waits-make-long-queue.md)
- [A slow data connection, a slow path and a slightly slow master were all kept](slow-data-connection-is-kept.md)
- [A rename, write or truncate outlasted 30 s on a slow disk](slow-disk-outlasts-deadline.md)
- [A master that started on an empty etcd got every node fenced](starting-master-begins-an-era.md)
- [A starved thread that was handed a directory's lock went unnoticed](starved-thread-is-handed-a-directory.md)
- [A starved reader made other nodes' appends fail](starved-reader-fails-appends.md)
- [A reader that was starved for 3 s saw zeros in place of an append](starved-reader-sees-zeros.md)
- [`sendfile` and mappings missed a log's last appends after its host had crashed](crashed-host-leaves-old-end.md)
- [`FIONREAD` counted from an old size after another node's truncate](fionread-gives-old-size.md)
- [Writeback waited behind reads that the daemon held](held-writeback-may-wait.md)
- [An append of over 1 MiB or 256 segments was torn](long-append-is-torn.md)
- [A stranger could fill the log](stranger-fills-log.md)
- [`symlink` of a name that existed gave `ESTALE`](symlink-gives-estale.md)
- [`O_CREAT` with `O_TRUNC` emptied a file and gave `EIO`](create-empties-and-fails.md)
- [A read gave `EIO` beside a `chown` that had waited out a lapse](read-behind-chown-gives-eio.md)
- [`link` gave `ENOENT` beside the removal of a name that the kernel had not counted](link-count-too-low.md)
- [`getcwd` kept the path of a removed directory](getcwd-keeps-removed-path.md)
- [A rename's late reply brought back the path of a removed directory](late-rename-revives-path.md)
- [A `chown` or truncate that failed late was not announced](failed-change-is-not-announced.md)
- [A rename between hot directories gave `EIO` with no fault](hot-moves-give-eio.md)
- [`mkdir` of a name that existed gave `ESTALE`](mkdir-gives-estale.md)
- [Nodes took over a mebibyte more than a full store had room for](old-share-overfills-store.md)
- [A write through an `io_uring` gave `EAGAIN` at an old end, and so did racing appends](ring-write-gives-eagain.md)
- [An append of over 256 segments through an `io_uring` was torn](ring-append-of-segments-is-torn.md)
- [A long append through an `io_uring` was torn if its file had `O_DIRECT`](direct-ring-append-is-torn.md)
- [A longer entry of an `io_uring` was believed for a shorter write](longer-ring-entry-misplaces-write.md)
- [A long append was torn after one that had ended early](append-after-a-fault-is-torn.md)
- [A write to a hot file reached its host, and took effect, after it had given `EIO`](failed-write-lands-later.md)
- [A starved thread held up appends though it was in no read](reader-outside-a-read-holds-up-appends.md)
- [An `RWF_APPEND` write landed in a hole at an old end](ring-append-lands-in-hole.md)
- [An `RWF_APPEND` write overwrote another node's append if its `io_uring` entry was used again](reused-ring-entry-overwrites-append.md)
- [The file position was wrong after an append that followed another node's](append-position-is-wrong.md)
- [A lock that the close of an earlier file undid](flock-two-holders.md)
- [`getxattr` gave `ESTALE` and then `ENOENT`, in place of `EIO`](freed-file-gives-estale-after-fencing.md)
- [A full or stalled log ended or froze any process](full-log-disk.md)
- [Journals used up the store's reserve](full-store-journals-eat-reserve.md)
- [A healthy node was fenced while its write gathered busy pages](gathering-pages-fences-writer.md)
- [A hung node made a `chown` give `EIO` after it had taken effect](hung-node-holds-up-chown.md)
- [Loans were too short for a program that frees a large inode](idle-lookup-fences-node.md)
- [A key with no member was never preempted](key-outlives-its-node.md)
- [A long recall was taken for a hang](large-file-recall-fences-node.md)
- [Nodes that mounted on a full store used up its reserve](late-journals-eat-reserve.md)
- [A store to a pinned page was mixed with a later write, byte by byte](late-store-mixes-with-write.md)
- [Late threads overflowed the daemon's stack](late-threads-abort-daemon.md)
- [One bad bit in the ledger ended every daemon, or fenced every node](ledger-bit-ends-every-node.md)
- [A `link` that found its file without a name](link-beside-unlink-gives-enoent.md)
- [A user could keep a loan of real-time priority](loan-kept-for-good.md)
- [A bystander's children lost their niceness](loan-resets-niceness.md)
- [A lock from the position after an append covered the wrong bytes](lock-after-append-two-holders.md)
- [A lock from `SEEK_END` covered the wrong bytes](lock-from-end-two-holders.md)
- [The connection was aborted before the kernel's cache was empty](lone-daemon-stale-mapping.md)
- [A store outage of ten minutes fenced a node](long-outage-fences-holder.md)
- [A link that lost a quarter of the store's answers could take 8 s to be found out](lossy-link-is-graded-late.md)
- [Another member's message could abort a node](members-message-aborts-node.md)
- [A mapped dynamic loader gave writers `ETXTBSY`](mapped-loader-gives-etxtbsy.md)
- [An `mmap` that deadlocked with a write](mmap-beside-write-deadlocks.md)
- [A node mounted another farm's disk](mount-of-other-farms-disk.md)
- [`nice rm` of a cached file got the node fenced](nice-rm-fences-node.md)
- [A short pause while the disk's flushes stalled got a node fenced](notice-in-a-stall-fences-node.md)
- [A lock that outlived its close when a node was slow](ofd-lock-outlives-close.md)
- [An old copy of an inode showed another file's data](old-inode-shows-other-file.md)
- [On old kernels, a recall went on without waiting for writeback](old-kernel-recall-goes-on.md)
- [The daemon reached its own mount by path](old-node-renames-for-real.md)
- [One slow write at the store got half of the nodes fenced](one-slow-write-fences-nodes.md)
- [An open for writing gave `EIO` while the masters were away](open-for-writing-needs-master.md)
- [Claims piled up while the masters were away](claims-pile-up.md)
- [A name gave `ENOENT` after another node had put it back](restored-name-gives-enoent.md)
- [A running program could be changed if a master had no room for its user's claims](full-master-lets-program-change.md)
- [The daemon guessed for callers that it could not see](outsiders-are-refused.md)
- [A `chown` waited behind another node's blocked reads of memory](blocked-looks-hold-up-chown.md)
- [Any sleep in state D was taken for an old call](own-thread-taken-for-overdue-call.md)
- [A loop of slow calls was taken for one overdue call, and young calls gave `EIO`](slow-loop-taken-for-overdue-call.md)
- [A rename or a removal was refused by a new mode and an old name](permission-refused-wrongly.md)
- [A direct read that ended while the daemon was paused lost its store in silence](paused-daemon-loses-pinned-store.md)
- [A pinned page that the supervisor dropped lost its store in silence](pin-outlasts-paused-daemon.md)
- [A store to a pinned page was lost](pinned-page-loses-store.md)
- [A user could lock a folder of `/proc`, and the daemon waited for it](proc-read-stops-daemon.md)
- [A short page that lowered the kernel's size unseen](punch-beside-shrink.md)
- [A writeback that waited for a punch through a whole outage](punch-holds-up-writeback.md)
- [A replay that put an old page over another node's](punch-replayed-over-others.md)
- [A punch that failed after it had returned 0](punch-undone-by-outage.md)
- [Silent nodes kept dead masters in office](rack-loss-stops-farm.md)
- [A file's readers passed its host lock round for ever, and were fenced](readers-pass-host-lock-round.md)
- [A user who could only read made other users' calls give `EIO`](reader-fails-others-calls.md)
- [A rename waited for a truncate that had landed](rename-beside-truncate-stalls.md)
- [A rename gave `EINVAL` just after another node had moved a directory](rename-gives-einval.md)
- [A rename gave `EINVAL` while its kernel could not follow another node's move](stuck-move-gives-einval.md)
- [A removal that was not recognised was refused by a new mode and an old name](unrecognised-removal-is-refused.md)
- [A rename that was judged by a directory which had moved](rename-onto-moved-directory-gives-eisdir.md)
- [A repair put rescued files into a user's `/lost+found`](repair-into-users-lost-found.md)
- [A repair that had stood still destroyed files that were synced since](stalled-repair-writes-late.md)
- [`format` waited in silence for a device that was in use, and formatted it when its holder let go](format-waits-for-busy-device.md)
- [`format` destroyed another file system without `--force`](format-destroys-other-file-system.md)
- [An etcd backup from an earlier era got every node fenced](etcd-backup-of-earlier-era.md)
- [After a repair had discarded a journal, a file held another user's bytes](discarded-journal-shows-other-file.md)
- [A repair told the operator to format a sound volume on which a node was at work](repair-condemns-live-volume.md)
- [Running nodes never found a master again after the masters and etcd were rebuilt from a backup of an earlier era](era-backup-with-new-masters.md)
- [Masters kept inodes from before a repair](repair-undone-by-master.md)
- [Replay took a bad record header for the end of the journal](replay-stops-at-bad-header.md)
- [Any reader could condemn the right disk](right-disk-condemned.md)
- [Rot in a journal's last record lost fsynced changes silently](rot-in-last-record.md)
- [One rotten record kept a crashed node's locks until a repair](rotten-journal-holds-locks.md)
- [A running program could be written to after a fencing, or by a user with very many open files](running-program-can-be-written.md)
- [A running program could be written to once its mode had changed](running-program-opened-for-writing.md)
- [A device went back under running nodes, and nobody noticed](san-reverts-under-nodes.md)
- [An allocation on a full volume gave `EIO` in place of `ENOSPC`](scraps-give-eio.md)
- [A node without a lease kept its locks](slow-disk-path-freezes-farm.md)
- [A late lookup brought old attributes in](slow-lookup-sees-old-attributes.md)
- [Slow masters were excused](slow-master-kept.md)
- [A small punch that wiped a later store](small-punch-wipes-later-store.md)
- [A disk that completed no flush for ten minutes got a holder fenced](stalled-flushes-fence-holder.md)
- [`statfs` was late just after one that was abandoned](statfs-after-abandoned-one.md)
- [`status` said that all was well on a full store](status-misses-full-store.md)
- [A rename was refused by a new sticky bit and an old name](sticky-bit-judges-an-old-name.md)
- [The ends of open files were hidden late, or never](stopped-node-gives-old-end.md)
- [A store under a write lease failed the next sync](store-under-lease-fails-sync.md)
- [A healthy node lost unsynced stores to a mapping](stores-lost-while-masters-away.md)
- [A stranger with many addresses could displace a member's handshake](stranger-displaces-handshake.md)
- [A stranger could take every descriptor](stranger-takes-descriptors.md)
- [A master without etcd could not have a stuck holder fenced](stuck-holder-without-etcd.md)
- [One bad bit in the superblock lost the volume](superblock-has-no-copy.md)
- [A disk that had been put to another use was still taken for the volume](reused-disk-is-written-over.md)
- [A repair of a full volume could be refused, or be unsafe to interrupt](repair-of-full-volume.md)
- [Somebody with a range of user numbers could deny everybody record locks](many-user-numbers-deny-locks.md)
- [A cure for one node's fencing stopped the whole farm](large-probes-stopped-the-farm.md)
- [A range of user numbers that was given out after the mount could deny everybody record locks](late-user-numbers-deny-locks.md)
- [Calls gave `EIO` under `--hot-policy bounce` on 96 nodes](bounce-gives-eio.md)
- [`statfs` was up to 3 s late, and briefly counted a deleted, open file as free](statfs-is-late.md)
- [A node that lost its supervisor in a short outage was killed](supervisor-dies-in-short-outage.md)
- [Unsynced stores to a mapping were lost with a supervisor](supervisor-dies-with-kept-stores.md)
- [A write that a frozen daemon had just read was lost with its supervisor](supervisor-dies-with-unlisted-write.md)
- [A flood of stores held up a recall, and got the node fenced](suspect-flood-fences-node.md)
- [A daemon trusted its lease after suspend to RAM](suspended-daemon-trusts-lease.md)
- [`fsync` did not cover what another node had changed](sync-misses-other-nodes-changes.md)
- [A `syncfs` failed once the mount point had gone](syncfs-after-lazy-umount-fails.md)
- [A directory stayed removed on one node after a fencing had brought it back](timed-out-rmdir-stays-removed.md)
- [A node's trial lasted for its whole life](trial-never-ends.md)
- [A truncate that kept what was set aside](truncate-keeps-preallocation.md)
- [`fsync` succeeded for a file whose changes a crashed node had lost](fsync-hides-crash.md)
- [`syncfs` and `umount` succeeded after a crashed node had lost files](umount-hides-crash.md)
- [After a read-only remount, `syncfs` and `umount` hid a loss](remount-hides-loss.md)
- [`umount` succeeded after changes had been lost](umount-hides-lost-changes.md)
- [A `syncfs` waited for a punch that could be waiting for it](own-calls-wait-for-syncfs.md)
- [A fenced node's locks moved while its kernel was still dropping pages](slow-purge-stale-mapping.md)
- [`sendfile` stopped at an old end while a frozen daemon's purge was stuck](stuck-purge-leaves-old-ends.md)
- [A pause that fenced nobody failed a read](frozen-read-is-failed.md)
- [The wait for a dead node's purge could keep its locks for good](user-holds-up-fencing.md)
- [A user could make a fencing skip the wait for a purge](user-skips-wait-for-purge.md)
- [A flood could silence a node's sentry](flood-silences-sentry.md)
- [systemd could suspend a machine that had a volume mounted](systemd-suspends-a-node.md)
- [A node stopped whenever its supervisor died](supervisor-is-not-replaced.md)
- [A user could hang a daemon or a supervisor that was starting a process](user-stalls-replacement.md)
- [A supervisor that could not read `/proc` missed its daemon's death](blind-supervisor-misses-death.md)
- [`down` and `umount -f` cut a long purge short](down-cuts-purge-short.md)
- [`FIONREAD` gave zero or less on a node without a lease](dead-mount-gives-false-fionread.md)
- [`FIONREAD` missed all growth after a node had been without its lease](end-stays-hidden-after-lapse.md)
- [`sendfile` showed an old page if the daemon froze just as it had read its writeback](frozen-daemon-keeps-page.md)
- [Without `fusectl`, a flood of reads ahead got a node fenced](flood-without-fusectl.md)
- [With the store away, `umount` took longer than 80 s](umount-outlasts-its-limit.md)
- [Before Linux 6.16, stores to mappings rested on a workaround that had never run there](old-kernels-writeback.md)
- [`sync` and `syncfs` confirmed nothing before Linux 6.18, or without loop devices](syncfs-without-loop-device.md)
- [A removed directory came back, but stayed dead on its node](undone-rmdir-stays-dead.md)
- [A lock was refused after a close that its holder's daemon could not wait for](unheard-close-refuses-lock.md)
- [An unmount left a few blocks waiting to be freed](unmount-leaves-blocks-pending.md)
- [A thread that could not be looked at was taken to have ended](unreadable-thread-taken-for-ended.md)
- [Waiting for pinned pages let a user stall a node, and got healthy nodes fenced](waiting-for-pins-stalls-a-node.md)
- [A fenced node's write could land, and a failed agent was ignored](weak-reservations-late-write.md)
- [A call waited for one writeback after another](writebacks-wait-in-turn.md)
