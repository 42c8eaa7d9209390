# The journal

One entry for each decision that mattered: the problem, what was tried, and what failed.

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
- [The baseline](baseline.md)
- [Where the main job's time goes](where-the-main-jobs-time-goes.md)
- [Carrying the peak](carrying-the-peak.md)
- [A busy host goes first](a-busy-host-goes-first.md)
- [An inode's sector comes with its lock](a-value-with-the-lock.md)
- [Moves between directories: one host for both](moves-between-hot-directories.md)
- [Young files in a hot directory: no commit before asking the host](young-files-in-a-hot-directory.md)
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
- [Racing every pair of calls](racing-every-pair-of-calls.md), and [two gaps in the audit](two-gaps-in-the-audit.md): syncs of names, and slow runs
- [Auditing separate machines](auditing-separate-machines.md)
- [Checking the SAN from outside](checking-the-san-from-outside.md)
- [xfstests and pjdfstest](outside-suites.md)
- [Fuzzing without coverage](fuzzing-without-coverage.md)
- [Changes to tests, checked by someone else](changes-to-tests.md)
