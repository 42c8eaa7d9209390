<!-- `make lists` writes this from the keys of the journal's files. Edit those. -->
# The journal

One entry for each decision that mattered: the problem, what was tried, and what failed.
After them come the bugs, [open](#open-bugs) and [fixed](#fixed-bugs).

An entry tells how things stood when it was written, and its figures are of the code of that time. [ARCHITECTURE.md](../ARCHITECTURE.md) and
[docs/](../docs/) describe the present, and [performance.md](../docs/performance.md) has the present figures.

## Decisions

**Locks**
- [A deadline for a whole call](a-deadline-for-a-whole-call.md)
- [Who is to blame for a late demote](blame-for-a-late-demote.md)
- [Bounding record locks, and not losing them](bounding-record-locks.md)
- [Holding and blaming](holding-and-blaming.md)
- [Measuring the locks](measuring-the-locks.md)
- [One deadline, passed down with the call](one-deadline.md)
- [One exchange for every recovery](one-exchange-for-every-recovery.md)
- [Outages and jams](outages-and-jams.md)
- [Record locks only rise at the master](record-locks-only-rise-at-the-master.md)

**Membership and fencing**
- [A killed node's farewell](a-killed-nodes-farewell.md): why a killed daemon costs 0.3 s
- [A lease that the masters bridge](a-lease-that-masters-bridge.md): why an outage of the disk empties no cache
- [A lost lock ends its holder](a-lost-lock-ends-its-holder.md)
- [A fenced machine that is in use loses its power](a-machine-in-use-loses-power.md): why open files cost a fenced machine its power, and what proves that a dead mount is unused
- [A thousand nodes](a-thousand-nodes.md): what was measured, what only simulated, and what gives out first
- [What an idle node costs](an-idle-node.md): one beat for all timers, and a small etcd
- [Detecting failures without fencing the healthy](detecting-failures.md)
- [Duties in turns](duties-in-turns.md): how a fencing leaves a member that cannot finish it
- [Errors that outlasted their cause](errors-that-outlasted-their-cause.md)
- [Fencing in two stages](fencing-in-two-stages.md): which of a dead node's locks need no proof, and how the masters know
- [Finding a lost lock's holders exactly](finding-holders-exactly.md)
- [A link's health is its progress](health-is-progress.md)
- [Hiding ends exactly](hiding-ends-exactly.md): why no call returns the size that hides a fenced node's ends, and why its programs still live
- [Leases from the disk](leases-from-the-disk.md)
- [No lock leaves a machine that has power](no-lock-leaves-a-machine-with-power.md)
- [No lock moves without proof](no-lock-moves-without-proof.md): what a farm with no fence agent waits for, and why a lapse hides no ends
- [Noting the disk's marks](noting-the-disks-marks.md): what masters keep on their own disks, and why a sync on the block store waits for it
- [Proof by a watchdog](proof-by-a-watchdog.md): how a silent machine's locks move with no power controller
- [Running a cluster on one machine](running-a-cluster-on-one-machine.md)
- [Shortening the stall](shortening-the-stall.md)
- [Shorter silences](shorter-silences.md): a frozen master, a third of the nodes frozen, and a host that waits for a dead node
- [Testing the two stages](testing-the-two-stages.md): what a model that had not written them tried on the stages, the watchdog and long timeouts
- [What a backlog costs](what-a-backlog-costs.md): kills at the peak; a late task costs no more; one new host for all of a stalled one's callers
- [Grading a node by what it costs others](what-a-node-costs-others.md): nodes that keep pausing or are far away lose their hosting, and are fenced only for their toll
- [What one failure costs](what-one-failure-costs.md): the longest call on a healthy node for each kind of failure, against its aim
- [When etcd, or the disk, comes back from the past](when-etcd-forgets.md)
- [Who writes the view, and how it spreads](who-writes-the-view.md)

**The block store and the network**
- [A commit in one request](a-commit-in-one-request.md)
- [A disk on Ceph](a-disk-on-ceph.md): a replicated disk that we do not write
- [A store that fills](a-store-that-fills.md)
- [Ceph by the object](ceph-by-the-object.md): a check for rollbacks inside each read, and one write for each object
- [Checksums in the block store](checksums-in-the-store.md)
- [Fencing on a real SAN](fencing-on-a-san.md): a SAN has no store
- [Hiding the store's restarts, and refusing one that went back in time](hiding-store-restarts.md)
- [Making the store's writes durable](making-the-stores-writes-durable.md)
- [The store's latency at the peak](the-stores-latency.md)
- [The store's processor time](the-stores-processor-time.md)
- [The store's threads, and their priority](the-stores-threads.md)
- [Which cryptography, and how it is fed](tls-provider.md)
- [What the store writes, and what a commit waits for](what-the-store-writes.md): why the store wrote 2.7 times the job's data, long writes that were logged by mistake, and what a forced write waits for

**On disk**
- [A witness for each group](a-witness-for-each-group.md)
- [A witness for every inode](a-witness-for-every-inode.md)
- [Journal byte ranges, and cancel them with Forget records](byte-range-journal.md)
- [Checksums of data](checksums-of-data.md): where a block's sum lies, and why no crash or race looks like damage
- [Cutting whole branches](cutting-whole-branches.md): with what `statfs` shows
- [Fixed inode tables that are never initialised](fixed-lazy-inode-tables.md)
- [fsck at full size](fsck-at-full-size.md)
- [Growing without telling anyone](growing-without-telling-anyone.md)
- [One B+tree for each inode, for everything](one-tree-for-each-inode.md)
- [Repairing a volume](repairing-a-volume.md)
- [Room in the inode](room-in-the-inode.md)
- [Snapshots that artists can reach](snapshots-for-artists.md): a schedule with no state, and mounting a snapshot when a user goes into it
- [Snapshots](snapshots.md): who holds still for a snapshot, how one is mounted, and what a restore must forget
- [Thirty million files](thirty-million-files.md)
- [Upgrading an earlier release's volume](upgrading-volumes.md)
- [Waiting for the disk](waiting-for-the-disk.md): how a hard mount keeps its jobs through a reboot of the storage

**The file system**
- [A lock for each page](a-lock-for-each-page.md)
- [A record of losses](a-record-of-losses.md): how one node's sync learns what another has lost
- [A shrink and its last block](a-shrink-and-its-last-block.md)
- [`close` commits what was written](closing-commits.md)
- [Keeping a large file's pages when its lock leaves](keeping-a-large-files-pages.md)
- [Lending blocks to holes](lending-blocks-to-holes.md)
- [Names in a hot directory: two journals, exactly once](names-in-a-hot-directory.md)
- [Promising room to writable pages](promising-room.md)
- [A rename in doubt](renames-in-doubt.md)
- [Scans in stretches](scans-in-stretches.md)
- [Searching a full volume](searching-a-full-volume.md)
- [Telling only those who know](telling-only-those-who-know.md): `chown`, `rmdir`, a directory's rename and `statfs` no longer cost each caller a call to every node
- [Times of access](times-of-access.md)
- [Transactions that never wait](transactions-that-never-wait.md)
- [What a host's answer waits for](what-a-hosts-answer-waits-for.md): every answer waits for its commit, unless it opts out
- [What `close` and appends confirm](what-close-and-appends-confirm.md)
- [What the reaper cannot free](what-the-reaper-cannot-free.md)
- [Writing into space that was set aside](writing-into-space-set-aside.md)

**The kernel's side**
- [A bell for sync](a-bell-for-sync.md)
- [A FUSE layer of our own, on the node's one thread](a-fuse-layer-of-our-own.md)
- [A second pass that cannot lose](a-second-pass-that-cannot-lose.md)
- [Access control lists](access-control-lists.md)
- [Checking permissions again](checking-permissions-again.md)
- [Detaining a late fault](detaining-a-late-fault.md)
- [Directories that move](directories-that-move.md)
- [Exact times in a hot directory](exact-times-in-a-hot-directory.md)
- [File handles that last](handles-that-last.md)
- [Hearing of syncfs](hearing-of-syncfs.md)
- [Late replies and old modes](late-replies-and-old-modes.md)
- [Names that change during a call](names-that-change-during-a-call.md)
- [Notice of a truncate](notice-of-a-truncate.md)
- [One gate for sizes](one-gate-for-sizes.md)
- [Programs outlive their node](programs-outlive-their-node.md): a design that lost
- [Punching before the reply](punching-before-the-reply.md)
- [Punching beside stores](punching-beside-stores.md)
- [Readers of a growing file](readers-of-a-growing-file.md)
- [Recalling names from the kernel](recalling-names.md)
- [Recalling pages from the kernel](recalling-pages.md)
- [Refusing an unfit machine](refusing-an-unfit-machine.md)
- [Refusing file leases](refusing-file-leases.md)
- [Inodes that are removed but still held](removed-but-still-held.md)
- [Sizes that come late](sizes-that-come-late.md)
- [Splicing write-backs](splicing-write-backs.md)
- [Stores that come before a punch](stores-before-a-punch.md)
- [Telling readers of growth](telling-readers-of-growth.md)
- [The kernel's own truncate](the-kernels-own-truncate.md)
- [The supervisor](the-supervisor.md)
- [No timeout for a reply that a change has overtaken](timeouts-of-overtaken-replies.md)
- [Waiting for copies](waiting-for-copies.md)
- [What a sync answers for](what-a-sync-answers-for.md)
- [What FUSE leaves no way to do](what-fuse-leaves-no-way-to-do.md): and what only seemed so
- [When a late store may be merged](when-a-late-store-may-be-merged.md)
- [Writing through the cache](writing-through-the-cache.md)

**Running it**
- [A certificate for a node](a-certificate-for-a-node.md): keeping a node's key out of etcd and the operator's chair, and revoking it
- [A gateway's locks](a-gateways-locks.md): what release 0.6.0 made of an NFS or SMB server's record locks
- [A hostile user](a-hostile-user.md)
- [A server's errors](a-servers-errors.md): why a gateway's server is ended, and not told of a fault
- [A short queue in the kernel](a-short-queue-in-the-kernel.md)
- [An NFS or SMB server's changes](an-nfs-servers-changes.md): why each is committed before its reply, and how the node knows the server
- [Attacking as an ordinary user](attacking-as-an-ordinary-user.md): a second attack, by somebody who wrote none of the code
- [Changes that land twice, late, or in the wrong place](changes-that-land-twice-or-late.md)
- [Copying within the volume](copying-within-the-volume.md): not built: why `copy_file_range` is left to the kernel
- [A volume gains features while it is in use](gaining-features-in-use.md)
- [Handing a mount over](handing-a-mount-over.md): built but not merged: how `glockworks restart` replaces a daemon while programs keep their files and locks
- [Locks on directories](locks-on-directories.md)
- [Locks that end with a close](locks-that-end-with-a-close.md): with `ETXTBSY`
- [Looking into a stuck farm](looking-into-a-stuck-farm.md)
- [Mounting from fstab](mounting-from-fstab.md)
- [One writing side](one-writing-side.md): why a folder is written by the farm or by one gateway, and never by both
- [Protocol levels](protocol-levels.md): how two releases share a cluster, and why an operator raises the level
- [Quotas and restarts: two designs that are not built](quotas-and-restarts-unbuilt.md): designs for quotas and for handing a mount to a new daemon, neither of which is built
- [Quotas](quotas.md): how quotas are counted without a lock, shared among nodes, and put on a tree that is in use
- [Removing whole trees](removing-whole-trees.md): why a removal in the background is a rename, a record and an ordinary process
- [Scanning the disk](scanning-the-disk.md): adding up a volume without its locks and in bounded memory, and `top` by folder
- [Upgrading a real farm](upgrading-a-real-farm.md): 0.6.0's own daemons beside new ones, under load
- [What a request leaves out](what-a-request-leaves-out.md): `RWF_APPEND`, and reads into mappings
- [What an ordinary user could do](what-an-ordinary-user-could-do.md)
- [Who is hammering the storage](who-is-hammering.md): calls and bytes for each user and program

**Speed**
- [A busy host goes first](a-busy-host-goes-first.md)
- [A cache for the short reads of handles that can write](a-cache-for-short-reads.md)
- [A cheaper wake](a-cheaper-wake.md): hot code kept together saves 6% of a node's loop; a path with no future, and names cached at first sight, saved nothing clear
- [A cold start](a-cold-start.md): the peak's first two seconds, which set its p99, and the cures that were tried and left
- [A few warm hosts](a-few-warm-hosts.md): which node hosts a new hot inode, and the news of a tail's commit
- [A frame that is painted all at once](a-frame-painted-at-once.md): why `bench render` costs more than the outside load, and the cures that were tried and left
- [A guided build](a-guided-build.md): release builds are optimised for committed counts; huge pages, fixed addresses and spinning gained nothing
- [A made-up root, and names at first sight](a-made-up-root-and-first-sights.md): built but not merged: a user who owns no folder makes 17 requests about lists in place of 57, and a cold start a quarter fewer lookups
- [A shared cache of clean data](a-shared-cache.md): why a home takes the file's lock, and when it is asked
- [A tail with each answer](a-tail-with-each-answer.md): appends that are answered before their commit
- [An inode's sector comes with its lock](a-value-with-the-lock.md)
- [An event loop of our own](an-event-loop-of-our-own.md)
- [Appenders, and the last of a race](appenders-and-the-last-of-a-race.md): what an open, an append and a close of a hot log cost
- [Attributes with each lookup](attributes-with-each-lookup.md)
- [The baseline](baseline.md)
- [Bounce against defer](bounce-against-defer.md)
- [Carrying the peak](carrying-the-peak.md)
- [Claims on names: a publish is one commit](claims-on-names.md)
- [Connections in a large farm](connections-in-a-large-farm.md): why nodes of a large farm call through a master until they call often
- [Earlier measurements](earlier-measurements.md)
- [Everyday jobs](everyday-jobs.md): `du`, `cp -al`, `git` and streams on one or two nodes, beside bindfs and ext4; four changes, and what is left
- [Fewer calls for a name in a hot directory](fewer-calls-for-a-name.md)
- [Fewer requests for each task](fewer-requests-for-each-task.md)
- [Guessing without waiters](guessing-without-waiters.md): why a directory's locks are guessed in cheap batches, and there is no lock for a run of inodes
- [Hot means several writers](hot-means-several-writers.md): one writer that others watch
- [Huge pages for a daemon](huge-pages-for-a-daemon.md): code and small blocks in huge pages save 7 to 9% of the nodes' time, more than any request's own code costs
- [Locks ahead of a sweep](locks-ahead-of-a-sweep.md): `rm -r` and `chmod -R` on another node's files
- [Long timeouts, from first sight](long-timeouts.md)
- [Looks from the event loop](looks-from-the-event-loop.md)
- [Moves between directories: one host for both](moves-between-hot-directories.md)
- [One call for a fault, and blocks by the stretch](one-call-for-a-fault.md): advances, and why a tile's writer does not write it to the disk
- [TLS records in shared buffers](records-in-shared-buffers.md): rustls works in buffers that a thread's connections share; records of our own gained 2.5% more, and were left
- [The round trips of an append](round-trips-of-an-append.md): why an append to the shared log took 60 ms on separate machines, and what is left of that
- [Round trips on separate machines](round-trips-on-separate-machines.md)
- [Runs of pages](runs-of-pages.md): who gets a page when neighbouring tiles are painted at once
- [Scheduling, and groups of appends](scheduling-and-groups-of-appends.md): no scheduling of our own threads gained; writing appends at once did, at a price, and was not kept
- [Searching only our own callers](searching-only-our-own-callers.md)
- [Spans of pages, which split where nodes meet](spans-of-pages.md)
- [Spares and tips](spares-and-tips.md): every message of a render task, and those that went
- [Splitting a storm of creates](splitting-a-storm-of-creates.md): one directory's reservations, shared among several nodes
- [Streaming one file](streaming-one-file.md)
- [Syncing a tile by its pages' locks](syncing-a-tile.md): why release 0.6.0 collapsed at the peak
- [Telling readers first](telling-readers-first.md): a host tells a log's readers before the append, which ends a wrong answer, and the append's wait for two commits
- [The farm on separate machines](the-farm-on-separate-machines.md): 96 nodes with their own processors and links: the rate that they carry, and losses of power and partitions at that rate
- [The first second of a frame](the-first-second-of-a-frame.md): every event of a tile and a publish, and three waits that only a job's start has
- [The first second, again](the-first-second.md): what a cold node does in its first tasks, and what was cured
- [The path of a byte](the-path-of-a-byte.md): every copy and checksum between the store's page cache and the kernel; TLS records of our own; what the event loop could still save
- [The peak, as the hot path was redesigned](the-peak-after-the-redesign.md): every run at full size while the hot path was redesigned, and where a task's time then went
- [The thin path](thin-path.md)
- [Tiles in a backlog](tiles-in-a-backlog.md): three cures that lost, and what is left
- [Timing the work for 0.7.0](timing-0-7.md): the main job on 96 nodes beside releases 0.5.0 and 0.6.0, and through a killed node, master and store
- [Timing the work for 0.8.0](timing-0-8.md): what the fixes of lost data cost, what the rules for crowds gained, and why each target was missed
- [Timing release 0.5.0](timing-release-0-5.md): every run of f5e8b610, in turn with two earlier releases, the floor and a local disk
- [Waiting for a neighbour's tile](waiting-for-a-neighbours-tile.md): the holder of a span decides how long its neighbour waits
- [Waiting only for a page's own writes](waiting-only-for-a-pages-own-writes.md): a tile's tail on a slow disk
- [What a note costs, and the wakes that are left](what-a-note-costs.md): a task's events since syncs wait for the masters, the store's bytes, and what stands in the way of fewer wakes
- [What a tile and the textures cost](what-a-tile-costs.md): every event of a tile and of a task's texture reads, and six changes that gained little
- [What an append costs](what-an-append-costs.md): the calls, notices and commits of the main job's two appends, and why a node cannot batch its appends
- [What is left to gain in reading](what-is-left-in-reading.md): why there is still no lock for a run of inodes, no thinner open and no smaller read-ahead; a walk's listings; two cures for a cold start that gained nothing
- [What limits a busy host](what-limits-a-busy-host.md): `append` and `hotdir` at full size
- [What retaining pages costs, and why it stays](what-retaining-pages-costs.md)
- [What the cures cost](what-the-cures-cost.md)
- [What the fixes of 0.6.0 cost](what-the-fixes-cost.md): the main job on 96 nodes, before and after
- [What the rules for right answers cost](what-the-rules-cost.md): checksums, witnesses, commits at close and notes, timed together beside 0.6.0
- [Where the main job's time goes](where-the-main-jobs-time-goes.md)
- [Where the time goes](where-the-time-goes.md): the main job at full size beside its limit: phases, the long tail, computing and waiting, and why the last were last
- [Why the peak is unsteady](why-the-peak-is-unsteady.md): fresh memory, the job's start and the store's disk each move the p99; two cures for the start gained nothing
- [Windows for files that grow side by side](windows-for-growing-files.md): why checksums cost a texture's readers a leaf, and why the cure is in the allocator

**Proof**
- [A model of the kernel](a-model-of-the-kernel.md): the simulator runs the real mount under it
- [Attacking the masters' notes and the splices](attacking-notes-and-splices.md): an independent attack on two groups of fixes
- [Auditing separate machines](auditing-separate-machines.md)
- [Bugs found by the audit](bugs-found-by-the-audit.md)
- [Bugs found by the simulator](bugs-found-by-the-simulator.md)
- [Changes to tests, checked by someone else](changes-to-tests.md): a closed record
- [Checking hard mounts and the last verdicts](checking-hard-mounts-and-the-last-verdicts.md): an independent check of hard mounts, three bugs' endings, two additions to limits, our TLS records and the store's long writes
- [Checking spans and zones](checking-spans-and-zones.md)
- [Checking the lock machines](checking-the-lock-machines.md)
- [Checking the SAN from outside](checking-the-san-from-outside.md)
- [Checking the verdicts](checking-the-verdicts.md): which limits and comparisons with ext4 held, and the four that did not
- [Checking told sizes](checking-told-sizes.md): a search for wrong answers in telling readers first, and in a frame's quicker way to hot
- [Fuzzing without coverage](fuzzing-without-coverage.md)
- [Judging the promises from outside](judging-from-outside.md)
- [xfstests and pjdfstest](outside-suites.md)
- [Planting bugs for the audit](planting-bugs-for-the-audit.md)
- [Checks of the numbered promises](promise-checks.md): by an outside recorder
- [Quotas, tried from outside](quotas-tried-from-outside.md): what a model that wrote none of it tried against quotas, `scan`, the immutable flag, `statx` and the arena
- [Racing every pair of calls](racing-every-pair-of-calls.md)
- [The simulator: how it judges, and what it has run](simulator-runs.md)
- [The soak runs](soak-runs.md)
- [A tester of the gateways' clients](testers-clients.md): NFS and SMB with Linux's own clients: the finds, which settings cure them, and the leads
- [A tester of the fixes for the disk, the tools and the gateways](testers-disk-fixes.md): the fixes for old copies, tools and gateways: two finds, what held, and the leads
- [A tester of the fixes for holders and proof, for 0.6.0](testers-holders-and-proof.md): kills for lost locks, the last sentry, access lists and shed directories, and the leads that are left
- [A tester of the operator's tools, for 0.6.0](testers-operator.md): backups, repairs, etcd and the upgrade from 0.5.0, and the leads that are left
- [A tester of the fixes for mappings](testers-pages.md): the record of losses and the loans to holes: what broke, what held, and the leads
- [A tester of the core's promises](testers-promises.md): what was covered in 0.6.0, and the leads that are left
- [Independent testers](testers.md): what they found, and the leads that are left
- [Testing the shorter silences and the smaller audiences](testing-silences-and-audiences.md): an independent attempt on acquaintance locks, the elder's census, shorter silences and the toll
- [Testing the rules at the kernel's edge and the gateways](testing-the-edges-rules.md)
- [Testing the hosts](testing-the-hosts.md): what was tried against fosters, deputies, groups of appends and a log's reads
- [Testing the new format](testing-the-new-format.md): what was tried against checksums, witnesses and the upgrade to them
- [Testing the tiles](testing-the-tiles.md): no lost store, and two ways to keep lent blocks
- [Two gaps in the audit: syncs of names, and slow runs](two-gaps-in-the-audit.md)

**Working on it**
- [A type for each layer of the file system](a-type-for-each-layer.md): how `fs` was divided
- [Three builds: to ship, to test and to try](build-profiles.md): thin against fat link-time optimisation, and the quick build
- [Counting a task's events, and a suite that passes every time](counting-a-tasks-events.md): a test that fails when the main job gets dearer, and why the suite failed by chance
- [Folders by topic, in one-way layers](folders-by-topic.md): the layers of `mount` and `fs`, and the list of what breaks them
- [Lists that nobody edits](lists-that-nobody-edits.md)
- [One queue for all tests](one-queue-for-all-tests.md)
- [Rewriting the manual](rewriting-the-manual.md): from 75,000 words in one folder to pages for users, pages on the internals, and a generated reference
- [The shape of the mount](shape-of-mount.md): three crates out of `mount`, named fields in place of `Deref`, and one record each of replies and of risk
- [The mount in storeys](storeys.md)

## Open bugs

They are in the order of the [known issues](../docs/known-issues.md).

**Lost data**
- [A store to a pinned page of a mapping is lost, though `msync` returns 0](bugs/unseen-pin-loses-store.md)
- [A SAN device that has gone back by a moment is believed](bugs/device-goes-back-unnoticed.md)
- [A device or Ceph's image goes back unseen after a crash of everything](bugs/device-goes-back-while-masters-away.md)
- [A folder's rename publishes a lost write to an older file](bugs/folders-rename-publishes-reopened-frame.md)
- [An `msync` of a job's own pages hides another node's loss in them](bugs/shared-page-hides-loss.md)
- [A ring's read into a mapping is lost on a starved machine](bugs/starved-ring-read-is-lost.md)
- [A store that races a reader is lost on a full store](bugs/store-races-reader-on-full-store.md)
- [A store that fills after the fault still loses stores](bugs/store-that-fills-later-loses-stores.md)

**Two holders of one lock**
- [A gateway's restart lets the farm in under an NFS lock](bugs/gateways-restart-lets-farm-under-nfs-lock.md)
- [A lease (`F_SETLEASE`) can have a holder on each node](bugs/lease-two-holders.md)

**Stale or wrong data**
- [A log's follower gets zeros for its last lines](bugs/follower-gets-zeros-for-lines.md)
- [A ring's read repeats the end of a file](bugs/ring-read-repeats-files-end.md)
- [A crash can tear an asynchronous append](bugs/crash-tears-asynchronous-append.md)
- [A rename on a node that is then fenced leaves other nodes the old path](bugs/cut-off-rename-leaves-old-path-for-good.md)
- [A write that is cut short in a damaged block counts bytes that it has not written](bugs/cut-write-counts-withheld-bytes.md)
- [A linked file escapes its second tree's quota when the first one ends](bugs/ended-quota-frees-linked-files.md)
- [A fenced node shows old access lists](bugs/failed-node-shows-old-list.md)
- [`FIONREAD` on two nodes disagrees during a third's append](bugs/fionread-beside-growth.md)
- [`FIONREAD` counts from an old size during another node's truncate](bugs/fionread-beside-truncate.md)
- [`getcwd` gives `ENOENT`, and mounts beneath a directory are detached](bugs/getcwd-fails-beside-moves.md)
- [`getcwd` can give an old path just after another node's rename](bugs/getcwd-lags-behind-rename.md)
- [`getcwd` keeps a removed or old path on a node that is fenced](bugs/getcwd-on-fenced-node.md)
- [A store to a pinned page reaches the file late](bugs/late-store-is-merged-late.md)
- [NFS gives a moved folder's old parent](bugs/nfs-gives-a-moved-folders-old-parent.md)
- [A listing by NFS marks every file as used](bugs/nfs-listing-marks-every-file-as-used.md)
- [A tree's first count misses an open file whose last folder nobody knows](bugs/orphan-forgets-its-tree.md)
- [The file position is wrong after appends that race](bugs/racing-append-position-is-wrong.md)
- [A write through an `io_uring` that races a growth is in doubt](bugs/racing-ring-write-is-in-doubt.md)
- [`scrub` believes caches that it cannot go past](bugs/scrub-believes-other-caches.md)
- [A node whose clock is behind hides its edits from `make`](bugs/slow-clock-hides-edit-from-make.md)
- [SMB misses a frame that is being replaced](bugs/smb-misses-a-frame-that-is-being-replaced.md)

**What one user can do to others**
- [A starved program keeps real-time priority](bugs/loan-outlives-undertaker.md)
- [A starved program's `sched_setscheduler` gives `EPERM`, and its child can shed niceness](bugs/loan-refuses-scheduler-calls.md)
- [A starved reader slows a log's appends on all nodes](bugs/starved-reader-holds-up-appends.md)
- [A user holds up a directory on all nodes, 3 s at a time](bugs/starved-second-pass-holds-directory.md)
- [A user slows a node for its other users](bugs/starved-threads-slow-a-node.md)
- [A stranger can use up a port's bandwidth, or displace a member's first handshake](bugs/stranger-keeps-port-busy.md)
- [A user can delay the start of a supervisor or an undertaker, or the reopening of a SAN device](bugs/user-delays-supervisors-start.md)

**Hangs, crashes and healthy nodes that are fenced**
- [A node stops if its supervisor dies while it has no lease](bugs/busy-supervisor-is-not-replaced.md)
- [On Ceph, a node that loses the storage's network for 4 s is fenced](bugs/ceph-node-is-fenced-after-a-blip.md)
- [On Ceph, a healthy node can be fenced after an outage of the whole network](bugs/ceph-outage-fences-healthy-node.md)
- [A saturated farm of 96 nodes went on giving `EIO` after a fault had ended](bugs/crowded-farm-stays-jammed.md)
- [Tiles that are painted at once fight for pages](bugs/crowded-tiles-fight-for-pages.md)
- [Appends to a log give `EIO` while a dead appender waits for its proof](bugs/dead-appender-stops-log.md)
- [Calls give `EIO`](bugs/dead-master-stays-without-etcd.md)
- [etcd cannot use an address that moves with its role](bugs/etcd-refuses-second-address.md)
- [A node can stand still, and be fenced](bugs/event-loop-waits-for-starved-program.md)
- [Calls have taken up to 35 s while some node could not be fenced](bugs/excused-waits-over-30-s.md)
- [One failure has cost other nodes 16.4 s, and 22.5 s on a SAN](bugs/failure-costs-over-ten-seconds.md)
- [The farm waits for a machine that it has switched off](bugs/farm-waits-for-machine-that-is-off.md)
- [A machine on Linux 6.1 once hung after its mounts were forced off](bugs/guest-does-not-end.md)
- [`umount` of a hard mount waits for as long as the disk is away](bugs/hard-umount-never-ends.md)
- [A hung daemon delays its supervisor's proof](bugs/hung-daemon-delays-proof.md)
- [Directories that the kernel will not drop take a node past its memory budget](bugs/kept-directories-outgrow-memory-budget.md)
- [Programs cannot be killed](bugs/killed-node-leaves-unkillable-programs.md)
- [On a hard mount, a killed program waits for a frozen daemon](bugs/killed-program-awaits-frozen-daemon.md)
- [A large `fallocate` outlasts 30 s, and holds up its node's writes to the file](bugs/large-fallocate-outlasts-deadline.md)
- [A late backup of etcd gets every node fenced, and the disk refused](bugs/late-etcd-backup-stops-farm.md)
- [A node that unmounts during a replay is fenced](bugs/leaving-fencer-is-fenced.md)
- [Hundreds of jobs that remove folders from one directory jam, and get `EIO`](bugs/listed-folders-jam-rmdir.md)
- [With no fence agent, a dead machine's locks wait for an operator](bugs/locks-wait-for-operator.md)
- [A shared log stalls after the store's return](bugs/log-stalls-after-stores-outage.md)
- [A node gives up its start before it has waited out a bridge](bugs/lone-master-never-ends-bridge.md)
- [A page that stays locked for a minute gets its node fenced](bugs/long-locked-page-fences-node.md)
- [Every node is fenced after an outage of the disk in which the view has changed 256 times](bugs/long-outage-begins-an-era.md)
- [A call outlasts 30 s](bugs/long-queue-outlasts-deadline.md)
- [Many nodes that mount on a full store can use up a small reserve](bugs/many-late-nodes-eat-reserve.md)
- [Without `CAP_SYS_RESOURCE`, a node can stall when memory is short](bugs/memory-shortage-stalls-node.md)
- [An overloaded machine can collapse](bugs/nice-farm-collapses.md)
- [Three races stalled on old kernels](bugs/old-kernels-stalled-races.md)
- [One node's jobs can keep a folder's `flock` for good](bugs/one-node-keeps-a-folders-flock.md)
- [A node with many open files grows past its memory budget](bugs/open-files-outgrow-memory-budget.md)
- [A healthy node may be fenced](bugs/overlapping-faults-fence-nodes.md)
- [Each overwrite of a shared file costs two calls for every node](bugs/overwrites-cost-grows-with-nodes.md)
- [A healthy node is fenced](bugs/paused-node-is-fenced.md)
- [A poor link slows the farm, and nobody is fenced](bugs/poor-links-are-not-graded.md)
- [A mutex that inherits priority wakes no waiter on another node](bugs/priority-mutex-stays-on-its-node.md)
- [A queued call that is woken over 32 times can outlast 30 s](bugs/queued-call-looks-young.md)
- [A brief firewall that resets TCP and stops UDP gets a healthy node fenced](bugs/rejecting-firewall-fences-node.md)
- [A very fast scan can take a node past its memory budget, and a rebuild a master](bugs/scan-exceeds-memory-budget.md)
- [A watchdog can reset a machine that has only lost the disk](bugs/seek-makes-watchdog-reset-machine.md)
- [`sendfile`s pass a hot log's pages round for minutes](bugs/sendfiles-pass-pages-round.md)
- [Shared `flock`s on a directory exclude each other between nodes](bugs/shared-directory-locks-exclude.md)
- [One bad sector can make the right disk look old, past 224 slots](bugs/shared-ledger-copy-goes-back.md)
- [A watchdog has the holders of locks killed if a master restarts during an outage of the disk](bugs/short-outage-kills-lock-holders.md)
- [A copy between two contended pages may never end if a page takes 0.5 s to come](bugs/slow-copy-between-pages-never-ends.md)
- [A slow link to the store jams the farm](bugs/slow-link-to-store-jams-farm.md)
- [A master that was 80 ms late was once not replaced](bugs/slow-master-is-kept.md)
- [`rm -rf` of thousands of moved directories has taken over a minute](bugs/slow-removal-after-moves.md)
- [One file that is out of reach holds up a node that rejoins](bugs/slow-reopen-holds-up-node.md)
- [A call waited 22 s while an OSD caught up](bugs/slow-while-an-osd-catches-up.md)
- [A spared node returns late on a device](bugs/spared-node-returns-late-on-device.md)
- [A starved program holds up other nodes](bugs/starved-caller-holds-up-other-nodes.md)
- [Where only an agent fences the disk, a mount that is stopped as it begins costs the power](bugs/stopped-mount-loses-power-on-device.md)
- [A thread's first call can outlast 30 s on a crowded machine](bugs/stranger-is-overtaken-in-a-crowd.md)
- [Others get `EIO` while a node with one stuck recall is excused](bugs/stuck-holder-is-excused.md)
- [Some tests fail now and then on a busy machine](bugs/suite-fails-now-and-then.md)
- [On a detached or read-only mount point, `syncfs` and a truncate can wait for each other until `EIO`](bugs/syncfs-deadlocks-truncate.md)
- [A new era switches off a machine that had unmounted](bugs/unmounted-machine-is-off-in-new-era.md)
- [A wait of 10.9 s, 270 broken connections, an abort of the store and a soak that did not end were each seen once](bugs/untraced-failures.md)
- [A writable mapping is dropped whole](bugs/writable-mapping-is-dropped-whole.md)

**False errors**
- [A rename onto a directory gives `EINVAL` just after another node's move](bugs/cached-source-gives-einval.md)
- [Ceph stays out of reach after a cut of the network, for up to as long again](bugs/ceph-stays-away-after-a-cut.md)
- [Both the old and the new owner are refused](bugs/chown-refuses-both-owners.md)
- [One node's crash kills a locked file's mappers on healthy nodes](bugs/crash-kills-other-nodes-mappers.md)
- [After a crash, a sync gives `EIO` though nothing was lost](bugs/crash-raises-false-alarm.md)
- [A `chown` on a node that is then fenced is never announced](bugs/cut-off-chown-is-never-announced.md)
- [A damaged inode ends an SMB connection](bugs/damaged-inode-ends-smb-connection.md)
- [A dead node's clean pages fail another node's sync](bugs/dead-mapper-fails-others-sync.md)
- [An open file description's lock is misreported](bugs/description-lock-is-misreported.md)
- [A healthy node's move once gave `EIO` after 2.7 s, beside a cut link](bugs/early-eio-beside-cut.md)
- [A call gives `EIO` before its 25 s](bugs/early-eio-in-outage.md)
- [With no fence agent, an append fails on a fenced node](bugs/fenced-node-fails-appends.md)
- [A hard mount's opens and reads can give `EIO` when it is fenced](bugs/fencing-fails-hard-mounts-reads.md)
- [A lone mapper's first fault waits for the disk](bugs/first-fault-waits-for-disk.md)
- [A frame that was rendered anew cannot be renamed on the node that once lost it](bugs/frame-rendered-anew-cannot-be-renamed.md)
- [A full `/run` fails changes and locks](bugs/full-run-refuses-changes.md)
- [A write gives `ENOSPC` though it has room](bugs/full-store-refuses-allocated-space.md)
- [On a full volume, a small shared file cannot be read](bugs/full-volume-fails-small-read.md)
- [Filling the volume gave other nodes `EIO` and `SIGBUS`](bugs/full-volume-gives-eio.md)
- [NFS-Ganesha keeps a file open for a second too long](bugs/ganesha-closes-a-second-late.md)
- [A hard mount's locks give `ENOLCK` if a master starts during an outage of the disk](bugs/hard-mount-fails-locks-in-outage.md)
- [After a crash, `fsync` fails for a hot file whose store another node has just synced](bugs/hot-file-fails-fsync.md)
- [Calls in hot directories give `EIO` on a starved machine](bugs/hot-moves-on-starved-machine.md)
- [An unused `O_RDWR` handle keeps a file from being cached on two nodes](bugs/idle-writer-empties-readers-caches.md)
- [After a killed copy, a new NBD reader is refused](bugs/killed-copy-refuses-next-reader.md)
- [A hot file whose nodes all die keeps its advances](bugs/last-holders-leave-advances.md)
- [A loop of listings makes another node's `flock -n` fail](bugs/listers-refuse-free-lock.md)
- [A lookup that races another node's `rmdir` keeps the folder from being freed](bugs/lookup-beside-rmdir-keeps-directory.md)
- [A lost lock kills processes that never worked under it](bugs/lost-lock-kills-bystanders.md)
- [A user can have only 4,096 directories open](bugs/many-listings-are-refused.md)
- [A container cannot have the volume with mapped ids](bugs/mapped-ids-are-refused.md)
- [A former holder is killed with a lock's holders, after all of its node's processes were](bugs/massacre-kills-former-holders.md)
- [A directory's move gives `ESTALE` beside a cut](bugs/move-beside-cut-gives-estale.md)
- [Calls on hard mounts can give `EIO` as the network returns after 25 s](bugs/network-outage-fails-hard-mounts.md)
- [A mount by NFS 4.2 is refused](bugs/nfs-4-2-is-refused.md)
- [A listing by libnfs and NFS 4 fails if a name goes during it](bugs/nfs-4-listing-gives-estale.md)
- [NFS refuses everybody a file whose mask gives less than others have](bugs/nfs-refuses-narrow-mask.md)
- [Before Linux 6.18, a detached mount with only read-only users is still ended](bugs/old-kernels-end-read-only-detached-mount.md)
- [A long cached write is cut short](bugs/old-kernels-long-write-is-cut.md)
- [A missed page fails syncs, though it was not pinned](bugs/old-kernels-miss-fails-sync.md)
- [In the simulator, a `close` on an old kernel once gave `EIO`](bugs/old-mounts-close-gives-eio.md)
- [An overlay gives `EACCES` for an open file that another node has given to the reader's group](bugs/overlay-refuses-file-opened-up-elsewhere.md)
- [A store to a pinned page is refused beside another node's write](bugs/overwritten-late-store-gives-eio.md)
- [Pruning a snapshot kills the programs that have a lock on a directory in it](bugs/pruning-kills-directory-lockers.md)
- [`quota set` fails for a published folder](bugs/published-folder-takes-no-quota.md)
- [A punch gives `EBUSY` or `EOPNOTSUPP`, and a slow punch or shrink fails a fault or the next sync](bugs/punch-beside-faults-gives-ebusy.md)
- [A punch interrupts a mapper's timed wait](bugs/punch-interrupts-timed-wait.md)
- [A punch is said to have wiped stores that nobody made](bugs/punch-raises-false-alarm.md)
- [After a rack is lost, calls on the survivors can fail](bugs/rack-loss-fails-calls.md)
- [Each snapshot that is looked into takes up to 8 GiB of the store's disk](bugs/reading-snapshots-fills-the-store.md)
- [An `exec` gives `ETXTBSY`](bugs/refused-writer-refuses-exec.md)
- [`remove` cannot be used in a published folder](bugs/remove-is-refused-on-gateway.md)
- [A call in a removed directory can give another error than `ENOENT`](bugs/removed-directory-wrong-error.md)
- [A removed inode behind `O_PATH` or a working directory gives `ESTALE`](bugs/removed-inode-gives-estale.md)
- [A healthy node's rename, create or `stat` gives `ESTALE`](bugs/rename-behind-fencing-gives-estale.md)
- [A rename gave `EIO` after 12 s, beside three failures](bugs/rename-beside-three-failures-gives-eio.md)
- [A repair reports a possible loss for a damaged slot](bugs/repair-reports-needless-loss.md)
- [What a repair finds of a published folder cannot be moved out of `lost+found`](bugs/repair-strands-published-folders.md)
- [A job that is run again on a node that was fenced gets `EIO` from its sync](bugs/rerun-job-fails-its-sync.md)
- [Retained pages get a job killed in its cgroup](bugs/retained-pages-kill-job.md)
- [`revoke` succeeds but leaves the machine's locks](bugs/revoke-leaves-locks-and-says-done.md)
- [A ring's read into a page that was recalled is refused](bugs/ring-read-into-recalled-page-is-refused.md)
- [A rotten sector fails writes to the rest of its block](bugs/rotten-neighbour-blocks-write.md)
- [A lock gives `ENOLCK` if its `struct flock` is in secret memory](bugs/secret-range-gives-enolck.md)
- [A 32-bit program's `mkdir` gives `ESTALE`](bugs/short-pointers-mkdir-gives-estale.md)
- [A slot that rots while its node has it](bugs/slot-rots-under-its-node.md)
- [Small loans still take room from writers](bugs/small-loans-refuse-write.md)
- [SMB hides the farm's absolute links](bugs/smb-hides-the-farms-absolute-links.md)
- [SQLite's WAL mode is refused to a second node](bugs/sqlite-wal-is-refused.md)
- [A mapper was killed though its last store survived](bugs/surviving-stores-kill-mapper.md)
- [`msync` gives `EIO` though nothing is lost](bugs/suspect-flood-fails-sync.md)
- [The daemon's own open breaks a write lease](bugs/syncfs-breaks-write-lease.md)
- [The trial passes on a machine that forbids `ptrace`](bugs/trial-passes-without-ptrace.md)
- [The handle of a file that a crash undid can give `EIO` for `ESTALE`](bugs/undone-files-handle-gives-eio.md)
- [The simulator has seen refusals that no order of calls explains](bugs/unexplained-refusals.md)
- [A range of user numbers that a node does not know of can deny everybody record locks](bugs/unknown-user-numbers-deny-locks.md)
- [A workstation's record lock excludes the farm's `flock`](bugs/workstations-record-lock-meets-flock.md)
- [A zeroing gives `EBUSY` during another node's truncate](bugs/zeroing-beside-truncate-gives-ebusy.md)

## Fixed bugs

- [A node that was killed whole could not be started again](bugs/abandoned-mount-blocks-restart.md)
- [A purge of an aborted mount counted as proof](bugs/abort-during-purge-counts-as-proof.md)
- [Mappings show old data for good](bugs/aborted-connection-stale-mapping.md)
- [An aborted mount counted as clean](bugs/aborted-mount-feeds-watchdog.md)
- [A retired machine doubled the cost of syncs for good](bugs/absent-node-doubles-syncs.md)
- [Access lists take a tree past its quota](bugs/access-lists-pass-quota.md)
- [A machine that was added while the farm ran could not be fenced](bugs/added-machine-is-never-fenced.md)
- [`snapshot adopt` took a volume from nodes that were waiting for their store](bugs/adopt-takes-live-volume.md)
- [A cluster that adopts its disk back refuses it as old](bugs/adopted-back-disk-is-refused.md)
- [By NFS, any user of a workstation can be anybody](bugs/any-workstation-user-is-anybody-by-nfs.md)
- [A long append was torn after one that had ended early](bugs/append-after-a-fault-is-torn.md)
- [A survivor's append gave `EIO` after another node's death](bugs/append-after-death-fails.md)
- [An append after `ENOSPC` waited 16 s, and gave `EIO`](bugs/append-after-enospc-waits.md)
- [An append gave `EIO` if a truncate's notice was late](bugs/append-beside-late-truncate-fails.md)
- [The file position was wrong after an append](bugs/append-position-is-wrong.md): the file position was wrong after an append that followed another node's
- [The audit blamed an `msync` that reported a death late](bugs/audit-blames-late-report.md): the audit's own mistake
- [No automounter could mount the volume](bugs/automount-waits-for-itself.md)
- [Every second backup of the files to XFS has no access control lists](bugs/backup-drops-access-lists.md)
- [A backup of the files misses renames among files of one size and time](bugs/backup-keeps-renamed-files-old-bytes.md)
- [A backup of the files lacked quotas and immutable flags](bugs/backup-lacks-quotas-and-flags.md)
- [A backup took the group's rights off sticky folders](bugs/backup-locks-group-out-of-sticky-folder.md)
- [A bad sector in a free slot kept nodes from working](bugs/bad-free-slot-blocks-mounts.md)
- [A restart uncovered the mount point](bugs/bare-mount-point.md)
- [Mappings and `sendfile` show old data for seconds](bugs/big-cache-stale-mapping.md)
- [One byte written to a large mapped file killed its readers](bugs/big-mapping-recall-gives-eio.md)
- [A blank record in the ledger skipped a replay](bugs/blank-ledger-skips-replay.md)
- [A blank record in the ledger spared a machine the fence agent](bugs/blank-record-spares-fence-agent.md)
- [A supervisor that could not read `/proc` missed its daemon's death](bugs/blind-supervisor-misses-death.md)
- [libblkid's cache makes every NFS handle stale](bugs/blkids-cache-makes-nfs-handles-stale.md)
- [A `chown` waited behind another node's blocked reads of memory](bugs/blocked-looks-hold-up-chown.md)
- [One person could take all the threads that read callers' memory](bugs/blocked-looks-hold-up-locks.md)
- [One user's blocked searches lost another's store to a pinned page](bugs/blocked-searches-lose-pinned-store.md)
- [Calls gave `EIO` under `--hot-policy bounce`](bugs/bounce-gives-eio.md): calls gave `EIO` under `--hot-policy bounce` on 96 nodes
- [A bind mount of the volume spared the holders of lost locks](bugs/bound-mount-spares-holders.md)
- [A healthy node is fenced if its connections are reset for 0.6 s](bugs/brief-resets-fence-node.md)
- [A store on a small btrfs refused a write](bugs/btrfs-store-refuses-for-a-moment.md): the host was really full, and the tests were wrong
- [A busy file's calls failed for a thread that was waiting elsewhere](bugs/busy-node-fails-returning-thread.md)
- [The lease queued behind the node's own data](bugs/busy-store-link-fences-writers.md)
- [Recalls queued behind waits that a user controlled](bugs/busy-threads-fence-node.md)
- [A hole that was mapped while there was room has none set aside](bugs/cached-hole-loses-store.md)
- [A cached read seemed to wait out an outage](bugs/cached-read-waits-out-outage.md)
- [A node that loses Ceph holds the others up for 18 s](bugs/ceph-cut-node-holds-others-18-s.md)
- [A large `fallocate` overruns a Ceph pool's quota](bugs/ceph-fallocate-overruns-quota.md)
- [A fencing never ends if its node cannot reach Ceph's monitors](bugs/ceph-fencer-without-monitors.md)
- [On a full Ceph pool, a snapshot that was never opened cannot be mounted](bugs/ceph-full-pool-refuses-snapshot-mount.md)
- [Writes that Ceph holds back get their node fenced](bugs/ceph-held-writes-fence-node.md)
- [A node that is cut off from one OSD keeps its locks, and is not fenced](bugs/ceph-node-cut-from-one-osd.md)
- [An idle node's first write is refused on old figures of a Ceph pool](bugs/ceph-old-figures-refuse-write.md)
- [On Ceph, fast overwrites make their node's new data wait and give `EIO`](bugs/ceph-overwriter-starves-new-data.md)
- [Overwrites under snapshots can fill a Ceph until every OSD aborts](bugs/ceph-overwrites-kill-every-osd.md)
- [Deleting small files makes no room under a Ceph pool's quota](bugs/ceph-quota-outlasts-deletion.md)
- [After `rbd snap rollback`, nodes read old data until their next renewal](bugs/ceph-rollback-gives-old-data.md)
- [A rollback of Ceph's image from a machine with a slow clock gave old data](bugs/ceph-slow-clock-hides-rollback.md)
- [A server that release 0.6.0 once certified cannot be revoked](bugs/certified-anew-cannot-be-revoked.md)
- [`certify --server` signs the stand-in for an unknown name](bugs/certify-signs-stand-in-address.md)
- [A call gave `EIO` as the store came back from a pause of 12 s](bugs/chmod-in-outage-gives-eio.md)
- [A `chown` that names neither owner nor group keeps the set-id bits](bugs/chown-of-nothing-keeps-set-id.md)
- [A change of owner had three deadlines](bugs/chown-outlasts-deadline.md)
- [`chown` waited for a member that served no calls](bugs/chown-waits-for-lock-client.md)
- [Claims piled up while the masters were away](bugs/claims-pile-up.md)
- [`umount` reported a loss after a node had written everything back and left](bugs/clean-end-fails-umount.md)
- [A `close` after a fencing failed and kept its locks](bugs/close-after-fencing-keeps-locks.md)
- [A lock outlived a close that queued behind other requests](bugs/close-behind-reads-keeps-lock.md)
- [Appends were answered early by a host that had lost its disk](bugs/close-confirms-append-in-outage.md)
- [A `close` that failed and kept its locks](bugs/close-that-fails-keeps-lock.md)
- [A crash undid a truncate, a punch or a create that had been closed](bugs/closed-truncate-comes-back.md)
- [Many closes of a mapped file got the node fenced](bugs/closes-of-mapped-file-fence-node.md)
- [A program that closed a file during the look was taken for the holder of its lost lock](bugs/closing-reader-is-taken-for-holder.md)
- [A user could swap the configuration, which names a command that root runs](bugs/configuration-under-users-folder.md)
- [A `memcpy` between two mapped pages that other nodes store to never ended](bugs/copy-between-hot-pages-never-ends.md)
- [A copy of the disk from the middle of a clean stop was believed](bugs/copy-from-clean-stop-believed.md)
- [A recent copy that is written over the store's folder is believed](bugs/copy-over-the-folder-believed.md)
- [A pin that no search could find lost its store after five seconds](bugs/counted-pin-loses-store.md)
- [A crash undid opens that other nodes had recorded](bugs/crash-forgets-recorded-opens.md)
- [After a crash, `fsync` succeeded for a file that had lost a store to a pinned page](bugs/crash-hides-late-store.md)
- [After a crash, young files needed a search of their whole directory](bugs/crash-in-big-directory.md)
- [A crash tore an append of 1 MiB](bugs/crash-tears-append-of-one-mib.md)
- [`sendfile` and mappings missed a crashed host's last appends](bugs/crashed-host-leaves-old-end.md): `sendfile` and mappings missed a log's last appends after its host had crashed
- [A program ran bytes whose writer had crashed before its commit](bugs/crashed-writer-changes-program.md)
- [`O_CREAT` with `O_TRUNC` emptied a file and gave `EIO`](bugs/create-empties-and-fails.md)
- [Many nodes on one machine spent it on searching its threads](bugs/crowded-machine-collapses.md)
- [`grow` blanked the map that guards live groups, so a second `grow` wiped them](bugs/cut-growth-wipes-live-groups.md)
- [A lock moves some 20 s before its holder on a cut-off node is killed](bugs/cut-off-holder-dies-late.md)
- [A daemon that has given up root goes on after it has lost its lock](bugs/daemon-escapes-lost-lock.md)
- [Watchers heard of the daemon's own opens](bugs/daemon-opens-mapped-file.md)
- [A backup with a damaged journal can be neither adopted nor repaired](bugs/damaged-backup-cannot-be-adopted.md)
- [A damaged journal header kept a dead member from being recovered](bugs/damaged-header-stops-replay.md)
- [One bad bit in the group map made an empty volume full](bugs/damaged-map-gives-enospc.md)
- [A damaged group map still gave `ENOSPC` on a disk that had been formatted before](bugs/damaged-map-on-used-disk.md)
- [One machine that could not be switched off stopped every node, with no setting against it](bugs/dead-controller-stops-farm.md)
- [A dead descriptor, or an `O_PATH` one, was taken for a lost lock](bugs/dead-descriptor-is-taken-for-lost-lock.md)
- [A foster without proof held up files that it had never opened](bugs/dead-foster-holds-up-files.md)
- [A dead host left its advances with the file](bugs/dead-host-leaves-advances.md)
- [A size that a dead host had told reached a later open](bugs/dead-hosts-size-reaches-later-open.md)
- [`FIONREAD` gave zero or less on a node without a lease](bugs/dead-mount-gives-false-fionread.md)
- [`FIONREAD` misses what other nodes have written since its own node died or was fenced](bugs/dead-mount-gives-old-fionread.md): as on ext4
- [On a dead mount, a file handle gives `ESTALE` though its file has a name](bugs/dead-mount-makes-handle-stale.md): as on XFS
- [A zeroing that ran out of time was left half done](bugs/deadline-leaves-punch-half-done.md)
- [An open file description's lock gave `EDEADLK`](bugs/description-lock-gives-edeadlk.md)
- [A daemon that crashes after `umount -l` keeps its locks](bugs/detached-crash-keeps-locks.md)
- [A job that has detached itself from a lock's holder outlives the lock](bugs/detached-job-outlives-lock.md): as on ext4
- [A new mount's sync failed while the detached node was still at work](bugs/detached-node-fails-new-sync.md)
- [A read-only remount that bypassed the helper hid a loss from `syncfs`](bugs/direct-remount-hides-loss.md)
- [A long append through an `io_uring` was torn if its file had `O_DIRECT`](bugs/direct-ring-append-is-torn.md)
- [A node that walks many directories grows past its memory budget](bugs/directories-outgrow-memory-budget.md)
- [A directory's `flock` had two holders just after a fencing](bugs/directory-lock-after-a-fencing.md)
- [A `flock` on a directory holds only within one node](bugs/directory-lock-two-holders.md)
- [After a repair had discarded a journal, a file held another user's bytes](bugs/discarded-journal-shows-other-file.md)
- [A burst of discards stalled the block store, leases included](bugs/discards-stall-leases.md)
- [`down` and `umount -f` cut a long purge short](bugs/down-cuts-purge-short.md)
- [One `du` empties a node's page cache](bugs/du-empties-the-page-cache.md)
- [One eager reader cut a log's appends ninetyfold](bugs/eager-follower-collapses-a-logs-appends.md)
- [Earlier bugs, which have no file of their own](bugs/earlier-bugs.md)
- [A create in a hot directory can give `EEXIST` for a name that its host's failure undoes](bugs/eexist-for-a-name-that-is-undone.md)
- [`statfs` left out a healthy node that the elder could not reach](bugs/elders-census-misses-a-node.md)
- [`FIONREAD` missed all growth after a node had been without its lease](bugs/end-stays-hidden-after-lapse.md)
- [A holder whose first thread had ended still stored over the new holder's data](bugs/ended-first-thread-keeps-mapping.md)
- [A direct read that ended and closed its file during a pause lost its store in silence](bugs/ended-read-loses-pinned-store.md)
- [A waiter for a `flock` let the holder's background job outlive the lock](bugs/ended-waiter-spares-holder.md)
- [The write of a holder that was already ending overwrote its successor's data](bugs/ending-holders-write-lands.md)
- [Running nodes never found a master again after the masters and etcd were rebuilt from a backup of an earlier era](bugs/era-backup-with-new-masters.md)
- [A backup of etcd lowers the protocol's level](bugs/etcd-backup-lowers-level.md)
- [An etcd backup from an earlier era got every node fenced](bugs/etcd-backup-of-earlier-era.md)
- [The runbook's cure for a majority of etcd that had lost its data did not work](bugs/etcd-majority-does-not-start-empty.md)
- [A member of etcd that rejoins two emptied ones can diverge](bugs/etcd-member-diverges.md)
- [Closes that each had a deadline of their own](bugs/exit-outlasts-deadline.md)
- [A failed append reached `sendfile` late](bugs/failed-append-reaches-sendfile-late.md)
- [A `chown` or truncate that failed late was not announced](bugs/failed-change-is-not-announced.md)
- [A failed change from a write lock to a read lock can take effect](bugs/failed-downgrade-takes-effect.md)
- [A load from a page that was kept from its node never ended](bugs/failed-page-faults-for-ever.md)
- [One failed write on the store's own disk fences a node](bugs/failed-store-write-fences-node.md)
- [An unlock gave `ENOLCK`, and the lock stayed held](bugs/failed-unlock-keeps-lock.md)
- [A wait for a file lock can give `EIO` in an outage, and keep the lock](bugs/failed-wait-keeps-lock.md)
- [A hot file grew after an append had given `EIO`](bugs/failed-write-is-seen-late.md)
- [A write to a hot file took effect after it had given `EIO`](bugs/failed-write-lands-later.md): a write to a hot file reached its host, and took effect, after it had given `EIO`
- [A holder that ended on the fault's own error left its child running](bugs/failing-holder-leaves-child.md)
- [One node's failover gets a healthy node fenced](bugs/failover-fences-bystander.md)
- [A damaged group map, or an outage of reads, gave a false `ENOSPC`](bugs/false-enospc-beside-damage.md)
- [A write through an `io_uring` at 2^62 gives `EFBIG`](bugs/far-ring-write-gives-efbig.md)
- [A write through an `io_uring` at an offset of 2^62 is appended](bugs/far-ring-write-is-appended.md)
- [A fault on a locked file spun while its host was of release 0.6.0](bugs/fault-spins-beside-earlier-host.md)
- [An `fcntl` deadlock over two files was never found](bugs/fcntl-deadlock-of-two-files.md)
- [`fdatasync` after a prefetch left out other nodes' stores to a mapping](bugs/fdatasync-after-prefetch-misses-store.md)
- [`msync` and `fdatasync` left out other nodes' stores to a mapping](bugs/fdatasync-skips-other-nodes-stores.md)
- [`fence` says that locks are free while they wait for proof](bugs/fence-says-held-locks-are-free.md)
- [A node was fenced for losing the disk after it had the disk again](bugs/fenced-after-disk-returned.md)
- [A handle that outlived a fencing was not told of a loss from meanwhile](bugs/fenced-collector-misses-loss.md)
- [`fstat` gave a size of 2^62 after a fencing](bugs/fenced-fstat-gives-huge-size.md)
- [After a gateway is fenced, a file can give NFSv3 clients `EIO` for good](bugs/fenced-gateway-fails-file-for-good.md)
- [`linkat` gave `ESTALE` through the handle of a file that was freed during a fencing](bugs/fenced-link-gives-estale.md)
- [A node that was fenced keeps an old owner and list](bugs/fenced-node-keeps-old-list.md)
- [With no fence agent, a `stat` or `SEEK_END` on a failing node gives 2^62](bugs/fenced-node-shows-false-size.md)
- [`linkat` still gave `ESTALE` after a fencing, through `O_PATH` or into a removed directory](bugs/fenced-path-link-gives-estale.md)
- [A program ran the bytes that were written over it while its node was fenced](bugs/fenced-program-runs-new-bytes.md)
- [A rename gave `ESTALE` as its node was fenced](bugs/fenced-rename-gives-estale.md)
- [A program that had lost its lock went on changing what the lock guarded](bugs/fenced-sqlite-spoils-journal.md)
- [A fencing hid the ends of files under a running `stat`](bugs/fencing-hides-end-at-once.md)
- [Calls on a node that is being fenced go by a size of 4 EiB](bugs/fencing-throws-position-to-far-end.md)
- [A volume that was formatted again with fewer slots was refused as old](bugs/fewer-slots-make-disk-look-old.md)
- [`find -atime` picked files that had just been read](bugs/find-picks-files-just-read.md)
- [`FIONREAD` counted from an old size](bugs/fionread-gives-old-size.md): `FIONREAD` counted from an old size after another node's truncate
- [`FIONREAD` gave nothing for a log that was left open](bugs/fionread-of-idle-reader.md)
- [The first append after an outage gave `EIO` if it lost a race](bugs/first-append-after-outage-fails.md)
- [A user's first call on a new mount gave `EACCES`](bugs/first-look-at-root-is-refused.md)
- [Five stale reads were once seen on Linux 6.1](bugs/five-stale-reads-on-6-1.md): in a trial's code, which no release had
- [A lock that the close of an earlier file undid](bugs/flock-two-holders.md)
- [A flood could silence a node's sentry](bugs/flood-silences-sentry.md)
- [Without `fusectl`, a flood of reads ahead got a node fenced](bugs/flood-without-fusectl.md)
- [A folder's rename published a lost write](bugs/folders-rename-publishes-lost-write.md)
- [A folder's rename used up the error of a file beneath it](bugs/folders-rename-uses-up-files-error.md)
- [`format` destroyed another file system without `--force`](bugs/format-destroys-other-file-system.md)
- [`format --force` could take the ledger back, so that nodes refused the new volume as old](bugs/format-takes-ledger-back.md)
- [`format` waited in silence for a device that was in use, and formatted it when its holder let go](bugs/format-waits-for-busy-device.md)
- [A free file lock gives `EINTR` if a signal comes during the call](bugs/free-lock-gives-eintr.md)
- [A starved program freed a large inode, and the node was fenced](bugs/freed-cache-fences-node.md)
- [An open directory that was removed while its node was fenced gives `ESTALE`](bugs/freed-directorys-descriptor-gives-estale.md)
- [A sync of a directory that was removed during a fencing gives `ESTALE`](bugs/freed-directorys-sync-gives-estale.md)
- [`getxattr` gave `ESTALE` and then `ENOENT`, in place of `EIO`](bugs/freed-file-gives-estale-after-fencing.md)
- [Blocks were freed while a file's leaf in place still claimed them](bugs/freed-leaf-escapes-wait.md)
- [A frozen command's fence agent goes on](bugs/frozen-command-fires-late-agent.md)
- [`sendfile` showed an old page if the daemon froze just as it had read its writeback](bugs/frozen-daemon-keeps-page.md)
- [A machine shows old pages for a second, and believes an old reply](bugs/frozen-machine-stale-mapping.md)
- [A pause that fenced nobody failed a read](bugs/frozen-read-is-failed.md)
- [A store whose disk had stopped got the one busy node fenced](bugs/frozen-store-disk-fences-writer.md)
- [`fsck` called a volume damaged while a deleted file's checksums waited to be freed](bugs/fsck-calls-freed-sums-damage.md)
- [`fsck` checked an old copy of the store's folder, and called the volume clean](bugs/fsck-checks-leftover-store.md)
- [A node from fstab could not find its fence agent](bugs/fstab-mount-finds-no-agent.md)
- [`fsync` succeeded for a file whose changes a crashed node had lost](bugs/fsync-hides-crash.md)
- [`fsync` succeeded for a file whose mapped stores a crashed node had lost](bugs/fsync-hides-lost-store.md)
- [On a full volume, `fsync` gave 0 though another node's stores were refused](bugs/fsync-hides-other-nodes-refused-store.md)
- [`fsync` missed another node's store to a mapping of a hot file](bugs/fsync-misses-store-after-one-open.md)
- [The store aborts when its btrfs fills](bugs/full-btrfs-aborts-store.md)
- [A full etcd looked healthy](bugs/full-etcd-looks-healthy.md)
- [A full or stalled log ended or froze any process](bugs/full-log-disk.md)
- [A running program could be changed if a master had no room for its user's claims](bugs/full-master-lets-program-change.md)
- [A file is run and open for writing at once if a master is full, or the node that runs it is fenced](bugs/full-master-loses-etxtbsy.md)
- [With `/run` full, a crash's losses are not reported, and a lock's holder lives on](bugs/full-run-hides-loss.md)
- [Journals used up the store's reserve](bugs/full-store-journals-eat-reserve.md)
- [A full tree fails a program that only reads through `O_RDWR`](bugs/full-tree-fails-copies.md)
- [A full volume turned advances into data](bugs/full-volume-keeps-advances.md)
- [A semaphore or mutex in a mapped file wakes no waiter on another node](bugs/futex-stays-on-its-node.md)
- [The manual's NFS-Ganesha let a barred user read](bugs/ganesha-ignores-lists.md)
- [NFS-Ganesha lets in a user whom only a list's mask bars](bugs/ganesha-misreads-mask.md)
- [NFS-Ganesha ignores a new mask on a file that it has open](bugs/ganesha-misreads-new-mask.md)
- [A gateway cannot start if a published folder is at its quota of files, or immutable](bugs/gateway-cannot-start-at-a-quota.md)
- [A gateway that can confirm nothing held up the farm's reads](bugs/gateway-without-notes-holds-up-farm.md)
- [A crash of a gateway's node fails NFS calls](bugs/gateways-crash-fails-nfs-calls.md)
- [A healthy node was fenced while its write gathered busy pages](bugs/gathering-pages-fences-writer.md)
- [`getcwd` gave a path of tildes](bugs/getcwd-gives-tildes.md)
- [`getcwd` kept the path of a removed directory](bugs/getcwd-keeps-removed-path.md)
- [`grow --size +N` adds twice if it is interrupted and run again](bugs/grow-again-adds-twice.md)
- [`grow --size +3G` grows to 3G](bugs/grow-drops-the-plus.md)
- [`grow` can fail past 512 TiB, with only `error 5`](bugs/grow-fails-past-512-tib.md)
- [`grow` spared a dead mount's machine the fence agent](bugs/grow-spares-agent.md)
- [`grow` wipes live files if both superblocks have gone back and the group map is damaged](bugs/grow-still-wipes-live-groups.md)
- [`grow` wiped live groups if both superblocks had gone back](bugs/grow-wipes-live-groups.md)
- [A device that returns after a growth is taken for another](bugs/grown-device-is-never-reopened.md)
- [A second growth left an old end listed, and a ring's write gave `EAGAIN`](bugs/growth-skips-retiring-old-end.md)
- [`hand-over` made files that had just been read look unused](bugs/hand-over-forgets-recorded-opens.md)
- [A fenced mount goes on writing a folder that has been handed over](bugs/hand-over-misses-a-fenced-mount.md)
- [A deleted file's handle fitted a new file once in 4 million uses of its sector](bugs/handle-names-another-file.md)
- [A deleted file was freed though `O_PATH` held it by its handle](bugs/handles-path-descriptor-loses-deleted-file.md)
- [A shutdown's `SIGHUP` kills a node that was mounted by hand](bugs/hangup-kills-node.md)
- [After `umount -l`, or once etcd has lost its data, sound machines can be switched off](bugs/healthy-machine-loses-power.md)
- [Writeback waited behind reads that the daemon held](bugs/held-writeback-may-wait.md)
- [`stat` or `SEEK_END` gives 2^62](bugs/hidden-end-is-seen.md)
- [An append under `RLIMIT_FSIZE` gets `SIGXFSZ`](bugs/hidden-end-kills-appender.md)
- [A write after a hidden end made a file of 4 EiB](bugs/hidden-end-makes-huge-file.md)
- [A hidden end stalls a truncate and a fault](bugs/hidden-end-stalls-truncate.md)
- [A holder is taken for a reader, and outlives its lock](bugs/holder-is-taken-for-reader.md)
- [A lock's holder lived on for as long as its node stayed out](bugs/holder-outlives-absent-node.md)
- [A holder outlives its detached node](bugs/holder-outlives-detached-node.md)
- [A holder that waited long for a fault elsewhere was fenced](bugs/holder-outwaits-its-excuses.md)
- [A child with no descriptor of a lost lock goes on beside the next holder](bugs/holders-child-overwrites-next-holder.md)
- [A refused hole took its neighbours' stores along](bugs/hole-takes-allocated-stores-along.md)
- [Moves between hot directories still gave `EIO` on a busy machine](bugs/hot-hosts-swap-for-ever.md)
- [A rename between hot directories gave `EIO` with no fault](bugs/hot-moves-give-eio.md)
- [A hot file could be opened while it was being freed](bugs/hot-open-of-dying-inode.md)
- [A repair of one very large tree on a full volume is refused, or is unsafe to interrupt](bugs/huge-tree-repair-is-unsafe.md)
- [A hung node made a `chown` give `EIO` after it had taken effect](bugs/hung-node-holds-up-chown.md)
- [A hung node was excused by waits that had nothing to do with it](bugs/hung-node-is-excused-too-long.md)
- [Loans were too short for a program that frees a large inode](bugs/idle-lookup-fences-node.md)
- [Idle nodes slowed every `find`](bugs/idle-nodes-slow-every-find.md)
- [A raise that no node has seen is forgotten with etcd](bugs/idle-raise-is-forgotten.md)
- [An interrupted repair leaves rescued files open to everybody](bugs/interrupted-repair-exposes-files.md)
- [A wait that had been interrupted gave another process `EDEADLK`](bugs/interrupted-wait-gives-edeadlk.md)
- [A lock's holder in a `chroot` escaped by using a descriptor again during the look](bugs/jailed-holder-escapes-lost-lock.md)
- [Jobs could start before the mount, and outlast it](bugs/jobs-start-before-mount.md)
- [On Ceph, a node that mounts beside a snapshot writes into it](bugs/joining-node-overwrites-snapshot.md)
- [A replay failed if a journal's records ran on for more than a lap](bugs/journal-under-old-header.md)
- [A key with no member was never preempted](bugs/key-outlives-its-node.md)
- [A daemon that was killed as it stopped could never die](bugs/killed-daemon-waits-for-its-bell.md)
- [On a hard mount, a killed wait for a lock lasted until the disk was back](bugs/killed-lock-waiter-awaits-disk.md)
- [Mappings and `sendfile` show old data for good, and `fstat` can give an old size](bugs/killed-node-stale-mapping.md)
- [A repair that was killed left the store read-only to NBD tools, with no word of why](bugs/killed-repair-blocks-restore.md)
- [An upgrade that was killed while it made the copy's folder could not be run again](bugs/killed-upgrade-cannot-start-again.md)
- [An append through an `io_uring` gives `EAGAIN` in a pause of 3 s](bugs/lapse-fails-ring-append.md)
- [In a pause of 3 s, `copy_file_range` within a file pads the copy with zeros](bugs/lapse-pads-copy-within-file.md)
- [An append in a pause of 3 s leaves the file's position at 4 EiB](bugs/lapse-throws-position-to-far-end.md)
- [A `fallocate` of hundreds of gigabytes gives `EIO` after 25 s](bugs/large-fallocate-gives-eio.md)
- [A long recall was taken for a hang](bugs/large-file-recall-fences-node.md)
- [A node with 500,000 locks is fenced as it unmounts](bugs/large-node-is-fenced-as-it-leaves.md)
- [A cure for one node's fencing stopped the whole farm](bugs/large-probes-stopped-the-farm.md)
- [A very large zeroing holds other nodes up for 25 s, and gives `EIO`](bugs/large-zeroing-holds-other-nodes.md)
- [A fence agent that was no longer wanted still cut the power](bugs/late-agent-kills-returned-node.md)
- [Machines that boot late are switched off](bugs/late-boot-loses-power.md)
- [A power controller that started late failed the mount for good](bugs/late-controller-fails-boot.md)
- [Nodes that mounted on a full store used up its reserve](bugs/late-journals-eat-reserve.md)
- [A new job was killed for a crash from before it began](bugs/late-locker-is-killed-for-old-crash.md)
- [At level 15, a reader that opened during an append's commit missed it](bugs/late-reader-misses-append-at-level-15.md)
- [A rename's late reply brought back the path of a removed directory](bugs/late-rename-revives-path.md)
- [A late `stat` kept the time of change from before a `setxattr`](bugs/late-stat-keeps-time-from-before-setxattr.md)
- [A store to a pinned page was mixed with a later write, byte by byte](bugs/late-store-mixes-with-write.md)
- [A store to a pinned page undid a later change that had been synced](bugs/late-store-undoes-synced-change.md)
- [Late threads overflowed the daemon's stack](bugs/late-threads-abort-daemon.md)
- [A range of user numbers that was given out after the mount could deny everybody record locks](bugs/late-user-numbers-deny-locks.md)
- [A waiver that was granted late freed a mapped file](bugs/late-waiver-frees-mapped-file.md)
- [A node that opened a file after another's lost store was not told](bugs/later-opener-misses-loss.md)
- [A later quota takes a tree's linked files out of its count](bugs/later-quota-takes-linked-files.md)
- [A later opener that writes is not told of a dead node's loss](bugs/later-writer-misses-loss.md): as on ext4
- [A launcher's other jobs are killed](bugs/launchers-other-jobs-are-killed.md)
- [A node that unmounted while flushes stalled was fenced](bugs/leaving-node-is-fenced.md)
- [One bad bit in the ledger ended every daemon, or fenced every node](bugs/ledger-bit-ends-every-node.md)
- [After a hot log is truncated or renamed, `sendfile` and mappings can miss its growth](bugs/leftover-host-lock-hides-growth.md)
- [A mapping loses a store, and shows the bytes from before it again](bugs/lent-page-brings-old-bytes-back.md)
- [An `O_TMPFILE` that is named as a quota's first count ends is never counted](bugs/link-at-end-of-count-escapes-quota.md)
- [A `link` that found its file without a name](bugs/link-beside-unlink-gives-enoent.md)
- [`link` can give `ENOENT` if its node stalls for a second](bugs/link-count-still-too-low.md)
- [`link` gave `ENOENT` beside the removal of a name that the kernel had not counted](bugs/link-count-too-low.md)
- [A file leaves its quota if it is linked into a tree that is being counted](bugs/link-into-counted-tree-leaves-its-quota.md)
- [A check that overlaps a list's removal goes by the old mode](bugs/list-removal-lets-barred-user-in.md)
- [A `flock` through a listing's descriptor held only within one node](bugs/listing-handle-lock-two-holders.md)
- [A listing of a hot directory can be old just after its host changes](bugs/listing-misses-names-at-a-new-host.md)
- [Files that were moved onto a volume without lists could be read by users whom those barred](bugs/listless-volume-widens-access.md)
- [A copy of a mounted volume succeeded, and was damaged](bugs/live-image-is-damaged.md)
- [LMDB lost synced commits if a node crashed while another had the database open](bugs/lmdb-loses-synced-commits.md)
- [An LMDB user that had never faulted outlived a storer's death](bugs/lmdb-second-opener-keeps-stale-lock.md)
- [A user could keep a loan of real-time priority](bugs/loan-kept-for-good.md)
- [A program kept real-time priority when the daemon was killed](bugs/loan-outlives-daemon.md)
- [A bystander's children lost their niceness](bugs/loan-resets-niceness.md)
- [A lock from the position after an append covered the wrong bytes](bugs/lock-after-append-two-holders.md)
- [A lock from `SEEK_END` covered the wrong bytes](bugs/lock-from-end-two-holders.md)
- [A timer took a locked mapping's pages in the middle of a direct read](bugs/locked-mapping-drops-direct-read.md)
- [A starved thread's page got its node fenced](bugs/locked-page-fences-node.md)
- [`sendfile` stops at a file's old end while one of its pages is locked](bugs/locked-page-keeps-old-end.md)
- [`locks PATH` shows nothing if the path is on a bind mount of a folder](bugs/locks-misreads-path-on-bind-mount.md)
- [The connection was aborted before the kernel's cache was empty](bugs/lone-daemon-stale-mapping.md)
- [Nodes that outlive the store and most masters believe a copy that lacks another node's last sync](bugs/lone-master-misses-old-copy.md)
- [A lone writer's loss is told only on its own machine](bugs/lone-writer-hides-loss.md): as on ext4
- [An append of over 1 MiB or 256 segments was torn](bugs/long-append-is-torn.md)
- [A user's long appends could take any amount of the daemon's memory](bugs/long-append-passes-users-share.md)
- [A long append undid another node's truncate in its kernel](bugs/long-append-undoes-truncate-in-kernel.md)
- [A user with no right to a file made others' mappings of it give `SIGBUS`](bugs/long-maps-deny-others-pages.md)
- [A store outage of ten minutes fenced a node](bugs/long-outage-fences-holder.md)
- [An outage of every server kills programs whose locks were never lost](bugs/long-outage-kills-holders.md)
- [Another node's truncate or write came between the pieces of a long write](bugs/long-write-is-split.md)
- [A longer entry of an `io_uring` was believed for a shorter write](bugs/longer-ring-entry-misplaces-write.md)
- [A loss that came to light during a read-only remount was hidden from `syncfs`](bugs/loss-during-remount-is-hidden.md): by a clear error
- [A healthy node was fenced six seconds after the store's link had stopped losing packets](bugs/loss-leaves-connection-crawling.md)
- [Records of losses used up the room that is kept for deletions](bugs/loss-records-use-up-reserve.md)
- [A link that lost a quarter of the store's answers could take 8 s to be found out](bugs/lossy-link-is-graded-late.md)
- [An append that a crash had undone came back when its file grew](bugs/lost-append-returns-in-hole.md)
- [A lost file's handle gave `EIO` or `ENOENT`](bugs/lost-files-handle-gives-eio.md)
- [A mapping that had lost its lock stored over the new holder's data](bugs/lost-lock-keeps-mapping.md)
- [Some mappings of a program that has lost a lock go on working](bugs/lost-lock-leaves-some-mappings.md)
- [One user's idle lost lock stalled another user's server](bugs/lost-lock-stalls-busy-server.md)
- [One user's lock on an inherited descriptor stopped all users' jobs](bugs/lost-lock-stops-launchers-jobs.md)
- [A lock's new holder was taken for the old one](bugs/lost-lock-stops-new-holder.md)
- [A master could vouch again for a fenced hard mount](bugs/lost-record-shortens-revocation.md)
- [A program with thousands of locks stalled its node](bugs/many-locks-stall-their-node.md)
- [Somebody with a range of user numbers could deny everybody record locks](bugs/many-user-numbers-deny-locks.md)
- [On a full volume a mapped hole cannot be read](bugs/mapped-hole-cannot-be-read.md)
- [A mapped dynamic loader gave writers `ETXTBSY`](bugs/mapped-loader-gives-etxtbsy.md)
- [On a full volume, stores into a mapping's holes were dropped with no `SIGBUS`](bugs/mapped-store-lost-on-full-volume.md)
- [A mapper whose stores were durable got `SIGBUS` for a lost `touch`](bugs/mapper-broken-by-lost-touch.md)
- [Writable pages from before `raise-level` were in no record](bugs/mapper-from-before-raise-hides-loss.md)
- [Writable mappings used up the room that is kept for deletions](bugs/mappers-use-up-reserve.md)
- [After `msync`, inotify reported an open, a read and a close that no program made](bugs/mapping-gives-false-close-event.md)
- [A reader is killed with a lock's holders, after all of its node's processes were](bugs/massacre-kills-readers.md)
- [A master that cannot reach etcd can keep a dead node from being fenced](bugs/master-without-etcd-vetoes-fencing.md)
- [Another member's message could abort a node](bugs/members-message-aborts-node.md)
- [Rewriting an unreadable sector gave a good sum to a changed byte beside it](bugs/mended-sector-blesses-its-neighbour.md)
- [A crashed daemon keeps its locks if its fencing starts a second late](bugs/missed-farewell-keeps-locks.md)
- [A mistyped fence agent passed in silence](bugs/mistyped-fence-agent-stops-farm.md)
- [`mkdir` of a name that existed gave `ESTALE`](bugs/mkdir-gives-estale.md)
- [An `mmap` that deadlocked with a write](bugs/mmap-beside-write-deadlocks.md)
- [On Ceph, a mount that overlaps `grow` hangs](bugs/mount-beside-grow-hangs.md)
- [A node mounted another farm's disk](bugs/mount-of-other-farms-disk.md)
- [The mount unit's `CPUWeight` did not count](bugs/mount-units-weight-does-not-count.md)
- [A store that was moved after a crash keeps nodes waiting](bugs/moved-store-keeps-nodes-waiting.md)
- [A directory's file handle can give `ESTALE` while another node renames it](bugs/moving-directorys-handle-is-stale.md)
- [`msync` confirmed a tile that had been thrown away](bugs/msync-confirms-tile-that-quota-refused.md)
- [`mv` of a quota's top across a border ends the quota](bugs/mv-ends-a-quota.md)
- [After a crash a neighbour's `fsync` took the one error, and the author's gave 0](bugs/neighbour-uses-up-crash-error.md)
- [`up` never mounts again after its container is replaced](bugs/new-container-waits-for-proof.md)
- [Once etcd has lost its data, a frozen machine that is not listed keeps its power, and reads old data](bugs/new-era-spares-unclean-machine.md)
- [Once etcd has lost its data, a machine's second mount vouches for a first that reads old data](bugs/new-era-trusts-second-mount.md)
- [A new limit misses the holes that are already mapped](bugs/new-limit-misses-mapped-holes.md)
- [A volume that had just been mounted was too busy to unmount](bugs/new-mount-is-busy.md)
- [A new mount kills the holders of locks that were never lost](bugs/new-mount-kills-live-holders.md)
- [A new mount reported the loss of a healthy node's changes](bugs/new-mount-raises-false-alarm.md)
- [A user's first call on a new mount gave `EACCES`](bugs/new-mount-refuses-first-user.md)
- [A new program's first call lasted 40 s, on a machine with several nodes](bugs/new-program-is-overtaken.md)
- [A new volume reported the loss of the last one on its folder](bugs/new-volume-inherits-false-alarm.md)
- [NFS 4.2 gives Linux 6.12 zeros for a file's bytes](bugs/nfs-4-2-reads-zeros.md)
- [After a gateway is fenced, an NFS client's COMMIT can succeed over lost writes](bugs/nfs-commit-hides-lost-writes.md)
- [A workstation's job goes on after it has lost its NFS lock](bugs/nfs-job-outlives-lock.md)
- [A listing by NFS ends early, with no error](bugs/nfs-listing-ends-early.md)
- [A listing by NFS 3 never ended while its folder was changing](bugs/nfs-listing-never-ends.md)
- [An NFS client gets a lock back after another holder has had it](bugs/nfs-lock-returns-after-another-holder.md)
- [A rename that a gateway has answered is undone if the gateway fails](bugs/nfs-rename-is-undone.md)
- [A script that was saved by NFS gave `ETXTBSY` for minutes](bugs/nfs-upload-cannot-be-run.md)
- [By NFS, workstations can write a folder that is no longer published](bugs/nfs-writes-folder-that-is-not-published.md)
- [`nice rm` of a cached file got the node fenced](bugs/nice-rm-fences-node.md)
- [With no fence agent, a failed machine can show old data](bugs/no-fence-agent.md)
- [Some calls gave false errors on a kernel that shows no stacks](bugs/no-stacks-give-false-errors.md)
- [A node that is stopped while the masters are away cannot leave](bugs/node-cannot-leave-without-masters.md)
- [Nodes on the servers' machines were fenced with no fault caused](bugs/nodes-beside-servers-are-fenced.md)
- [A master wrote its notes at a program's priority](bugs/notebook-waits-its-turn.md)
- [The masters' notes refuse a store whose damaged log was given up on purpose](bugs/notes-refuse-skipped-log.md)
- [A short pause while the disk's flushes stalled got a node fenced](bugs/notice-in-a-stall-fences-node.md)
- [`format` waited for good on dm-multipath over NVMe](bugs/nvme-multipath-waits-for-good.md)
- [`remove` and `locks` fail on a machine with a mount whose name is not UTF-8](bugs/odd-mount-name-stops-remove.md)
- [A lock that outlived its close when a node was slow](bugs/ofd-lock-outlives-close.md)
- [A slightly old copy of the store can be believed, and the right disk then refused](bugs/old-copy-displaces-right-disk.md)
- [A copy of the store that lacks a change by NFS is believed](bugs/old-copy-lacks-what-gateway-confirmed.md)
- [Debian 12's own NFS-Ganesha lets a barred user read](bugs/old-ganesha-ignores-lists.md)
- [An old copy of an inode showed another file's data](bugs/old-inode-shows-other-file.md)
- [On old kernels, a recall went on without waiting for writeback](bugs/old-kernel-recall-goes-on.md)
- [A dead mount fails one `syncfs` for each handle](bugs/old-kernels-dead-handle.md): as on ext4
- [Overlapping `syncfs` calls shared an error on a detached mount](bugs/old-kernels-detached-syncfs.md)
- [A page could go before it was retained](bugs/old-kernels-drop-pinned-page.md)
- [Before Linux 6.18, a detached mount was ended in order to fail overlapping calls of `syncfs`](bugs/old-kernels-end-detached-mount.md)
- [Before Linux 6.6, every second write by a loop device or AIO failed](bugs/old-kernels-fail-loop-devices.md)
- [A call waits until a frozen daemon wakes](bugs/old-kernels-frozen-call.md)
- [A page can be missed by its catch](bugs/old-kernels-miss-a-page.md): a clear error
- [Shared writable mappings were refused on older kernels](bugs/old-kernels-refuse-mappings.md)
- [After a crash, `syncfs` failed only once for each handle](bugs/old-kernels-syncfs-fails-once.md)
- [A write through the cache is not atomic](bugs/old-kernels-write-is-not-atomic.md)
- [A write through the cache meets a truncate](bugs/old-kernels-write-meets-truncate.md)
- [A cached write shows early](bugs/old-kernels-write-shows-early.md): now a clear error
- [Before Linux 6.16, stores to mappings rested on a workaround that had never run there](bugs/old-kernels-writeback.md)
- [The daemon reached its own mount by path](bugs/old-node-renames-for-real.md)
- [Samba 4.17 could not rename over a file](bugs/old-samba-cannot-replace.md)
- [With Debian 12's own Samba, a rename replaces a file that the farm has just made](bugs/old-samba-replaces-new-file.md)
- [Nodes took over a mebibyte more than a full store had room for](bugs/old-share-overfills-store.md)
- [A dead node's locks never move if the fence agent fails on one other node](bugs/one-bad-agent-blocks-fencing.md)
- [One IPv6 address among the clients shuts NFS for all](bugs/one-ipv6-client-shuts-nfs-for-all.md)
- [One wrong read kept failing appends](bugs/one-misread-keeps-failing-appends.md)
- [One machine's reboot is taken for the farm's power cut](bugs/one-reboot-is-taken-for-power-cut.md)
- [One slow write at the store got half of the nodes fenced](bugs/one-slow-write-fences-nodes.md)
- [One name in `cluster.toml` that does not resolve stops every command and mount](bugs/one-unknown-name-stops-every-command.md)
- [An open beside another node's truncate kept the old size](bugs/open-beside-truncate-keeps-old-size.md)
- [An open for writing gave `EIO` while the masters were away](bugs/open-for-writing-needs-master.md)
- [An open undoes the time of access that was set after it](bugs/open-undoes-restored-access-time.md)
- [A job's `close` committed nothing if its worker had written the file](bugs/openers-close-commits-nothing.md)
- [A node failed its calls for a thread that was waiting on another node's mount](bugs/other-mounts-caller-fails-calls.md)
- [Another node's rename published a file whose write was lost](bugs/other-node-publishes-lost-write.md)
- [A long outage unmounted what was mounted inside the volume](bugs/outage-drops-mounts-inside-the-volume.md)
- [A locked file's mapper died in an outage of the masters](bugs/outage-kills-locked-mapper.md)
- [A hole that was mapped in an outage of the masters had no room](bugs/outage-leaves-hole-without-room.md)
- [In an outage of over 25 s, a file handle gives `ESTALE` though its file has a name](bugs/outage-makes-handle-stale.md)
- [The end of an outage showed zeros past the end of a log](bugs/outage-shows-zeros-past-the-end.md)
- [The daemon guessed for callers that it could not see](bugs/outsiders-are-refused.md)
- [A dead mount's locks move while a program reads it through an overlay](bugs/overlay-reader-is-not-seen.md)
- [Through a container's overlay, a file whose mode was changed on that node gives `EACCES`](bugs/overlay-refuses-changed-file.md)
- [Overwrites fill the store's host before anybody knows of a snapshot](bugs/overwrites-outrun-snapshot.md)
- [A `syncfs` waited for a punch that could be waiting for it](bugs/own-calls-wait-for-syncfs.md)
- [A node whose flushes alone stalled was never fenced](bugs/own-flushes-stall.md)
- [A daemon's own stall hid a long queue, and calls outlasted 30 s](bugs/own-stall-hides-long-queue.md)
- [Any sleep in state D was taken for an old call](bugs/own-thread-taken-for-overdue-call.md)
- [Painters that fill the store lose their last stores](bugs/painters-overfill-store.md)
- [A file was freed though `O_PATH` held it](bugs/path-descriptor-loses-replaced-file.md)
- [A directory's file handle can give `ESTALE` if its node pauses while another renames it](bugs/pause-makes-directorys-handle-stale.md)
- [A direct read that ended while the daemon was paused lost its store in silence](bugs/paused-daemon-loses-pinned-store.md)
- [A paused guest woke to show old names](bugs/paused-guest-shows-old-names.md)
- [A rename or a removal was refused by a new mode and an old name](bugs/permission-refused-wrongly.md)
- [A pinned page that the supervisor dropped lost its store in silence](bugs/pin-outlasts-paused-daemon.md)
- [A store to a pinned page was lost](bugs/pinned-page-loses-store.md)
- [A poll for a directory's free `flock` never succeeded](bugs/polled-directory-lock-never-comes.md)
- [A program that polled a lock file freed a daemon that had lost the lock](bugs/polled-lock-frees-daemon.md)
- [A ring that also polls loses a pinned store](bugs/polling-ring-loses-pinned-store.md)
- [An append's position counted a failed append](bugs/position-counts-failed-append.md)
- [An append's position missed one that had failed but landed](bugs/position-misses-append-that-failed-but-landed.md)
- [A lone append's position was wrong just after its log had turned hot](bugs/position-wrong-as-log-turns-hot.md)
- [After a power cut, machines that are still booting can be switched off](bugs/power-cut-is-forgotten.md)
- [A ring's read into private memory is refused](bugs/private-ring-read-is-refused.md)
- [A user could lock a folder of `/proc`, and the daemon waited for it](bugs/proc-read-stops-daemon.md)
- [The proof on one machine can miss a reader](bugs/proof-misses-a-reader.md)
- [Pruning a snapshot killed the programs that had a lock in it](bugs/pruning-kills-readers-with-locks.md)
- [On a published file, a `flock` and a description's lock are one lock](bugs/published-flock-drops-description-lock.md)
- [A short page that lowered the kernel's size unseen](bugs/punch-beside-shrink.md)
- [A punch could not mend a damaged last block](bugs/punch-cannot-mend-last-block.md)
- [A punch that starts or ends within a page can wipe a store that another thread makes during the call](bugs/punch-edge-is-not-atomic.md)
- [A punch made plain reads give `EIO`](bugs/punch-fails-plain-readers.md)
- [A writeback that waited for a punch through a whole outage](bugs/punch-holds-up-writeback.md)
- [A punch interrupts a mapper's wait](bugs/punch-interrupts-mappers-wait.md)
- [A replay that put an old page over another node's](bugs/punch-replayed-over-others.md)
- [A punch beside a truncate showed zeros past the end](bugs/punch-shows-zeros-past-the-end.md)
- [A punch that failed after it had returned 0](bugs/punch-undone-by-outage.md)
- [A punch wiped a store to a partly punched page, and `fsync` succeeded](bugs/punch-zeroes-edge-store.md)
- [A punch zeroes a store that follows an `mprotect`](bugs/punch-zeroes-store-after-mprotect.md)
- [A punch zeroed a store that followed an `mremap`](bugs/punch-zeroes-store-after-mremap.md)
- [A purge chooses symbolic links that are in use](bugs/purge-chooses-links-in-use.md)
- [The purge took files that had been read within its time](bugs/purge-misses-a-days-later-opens.md)
- [The purge deleted a file that had once been hot, and had just been read](bugs/purge-takes-file-that-was-hot.md)
- [The purge deleted files that were read on a read-only or `noatime` mount, or through an overlay](bugs/purge-takes-files-read-quietly.md)
- [The purge deleted files that had just been copied](bugs/purge-takes-fresh-copies.md)
- [`--unused-for 1y6m` meant a year and six minutes](bugs/purge-takes-months-for-minutes.md)
- [A quota dropped the stores of a job that ended well](bugs/quota-drops-mapped-frame.md)
- [`quota get` leaves out what a silent node has synced](bugs/quota-get-misses-silent-node.md)
- [A deleted file that is open when a quota is first set never counts](bugs/quota-misses-nameless-files.md)
- [A race to create one file slows every walk through its directory](bugs/race-to-create-slows-walks.md)
- [`msync` gives `EIO` in races with no fault](bugs/races-fail-msync.md)
- [Silent nodes kept dead masters in office](bugs/rack-loss-stops-farm.md)
- [A read after a punch gave the old bytes](bugs/read-ahead-outlives-punch.md)
- [A read gave `EIO` beside a `chown` that had waited out a lapse](bugs/read-behind-chown-gives-eio.md)
- [Readers of holes took the room that writers needed](bugs/read-holes-fill-volume.md)
- [`snapshot create` fails if its command makes a read-only copy](bugs/read-only-snapshot-is-refused.md)
- [A passing failure of reads left a node giving `ENOSPC`](bugs/read-outage-leaves-enospc.md)
- [A passing failure of reads made a healthy node call the right disk old](bugs/read-outage-makes-disk-look-old.md)
- [A user who could only read made other users' calls give `EIO`](bugs/reader-fails-others-calls.md)
- [A reader is taken for a holder, and killed](bugs/reader-is-taken-for-holder.md)
- [A reader had another node's mapping emptied every 2 s](bugs/reader-keeps-emptying-mapping.md)
- [A reader's page lets a store into a hole go without room](bugs/reader-lets-store-skip-its-room.md)
- [A starved thread held up appends though it was in no read](bugs/reader-outside-a-read-holds-up-appends.md)
- [A file's readers passed its host lock round for ever, and were fenced](bugs/readers-pass-host-lock-round.md)
- [An old copy of the disk is believed](bugs/recent-copy-of-disk-believed.md)
- [A replica of the disk that lags by a moment is believed after a crash of everything](bugs/recent-replica-of-disk-believed.md)
- [A tool that reconnects across a whole mount makes a damaged copy](bugs/reconnecting-copy-is-damaged.md)
- [A path that carried nothing got a healthy node fenced](bugs/recovering-path-fences-node.md)
- [Ceph 18.2.0 to 18.2.4 could keep every node out](bugs/reef-score-stops-join.md)
- [An append that had landed whole reported 255 bytes](bugs/refused-piece-doubles-append.md)
- [One `EDQUOT` failed the next append on every other node](bugs/refused-write-fails-other-nodes-append.md)
- [A zeroing that is refused has still extended the file](bugs/refused-zeroing-grows-file.md)
- [Growing a restored volume brought back the groups that it had abandoned](bugs/regrown-volume-revives-groups.md)
- [A node that had rejoined kept old paths for a minute](bugs/rejoined-node-keeps-old-paths-for-a-minute.md)
- [A second mount spared its machine the fence agent by joining again](bugs/rejoined-sibling-spares-agent.md)
- [After a racing append, an unlock from the file's position can free the wrong bytes](bugs/relative-unlock-is-believed.md)
- [A restart undid a remount, and an unmount](bugs/remount-during-a-restart-is-undone.md)
- [After a read-only remount, `syncfs` and `umount` hid a loss](bugs/remount-hides-loss.md)
- [A snapshot that is remounted `rw` takes writes, and loses them](bugs/remounted-snapshot-loses-writes.md)
- [A removal that is resumed can gain root's rights](bugs/removal-gains-roots-rights.md)
- [A `remove` on a gateway ended the farm's removals for good](bugs/removal-on-gateway-ends-removals-for-good.md)
- [`remove --status` listed the removals in mounted snapshots](bugs/removals-are-listed-from-snapshots.md)
- [`remove --status` and `--resume` fail on a gateway or a read-only mount](bugs/removals-cannot-be-listed-read-only.md)
- [`remove` said that it could not remove a tree, and then destroyed it](bugs/remove-says-it-cannot-but-destroys.md)
- [A folder that another node removes under a job can go on counting against its quota](bugs/removed-directory-counts-for-good.md)
- [An NFSv3 handle of a replaced file never went stale](bugs/removed-files-handle-takes-writes.md)
- [A rename gave `EIO`, seconds after the kernel had refused its thread's last](bugs/rename-after-refused-rename-gives-eio.md)
- [A rename waited for a truncate that had landed](bugs/rename-beside-truncate-stalls.md)
- [A rename gave `EINVAL` just after another node had moved a directory](bugs/rename-gives-einval.md)
- [A rename that was judged by a directory which had moved](bugs/rename-onto-moved-directory-gives-eisdir.md)
- [A rename published a file whose truncate or punch was lost](bugs/rename-publishes-lost-truncate.md)
- [A rename after a fencing published a file whose write was lost](bugs/rename-publishes-lost-write.md)
- [In a hot directory, a synced file's rename to a name that was just freed dies with its node](bugs/rename-to-freed-name-is-undone.md)
- [A repair told the operator to format a sound volume on which a node was at work](bugs/repair-condemns-live-volume.md)
- [A repair still called a sound volume damaged if a node woke just before the plan](bugs/repair-condemns-waking-node.md)
- [A repair put rescued files into a user's `/lost+found`](bugs/repair-into-users-lost-found.md)
- [A repair of a full volume could be refused, or be unsafe to interrupt](bugs/repair-of-full-volume.md)
- [A very large repair of a full volume went ahead though it was unsafe to interrupt](bugs/repair-outgrows-reserve.md)
- [A repair after a crash can put removed empty folders in `lost+found`](bugs/repair-revives-deleted-file.md)
- [Masters kept inodes from before a repair](bugs/repair-undone-by-master.md)
- [A large repair of a full volume is refused, or is unsafe to interrupt](bugs/repair-unsafe-to-interrupt.md)
- [A repair fenced running nodes while the block store was down](bugs/repair-without-store-fences-live-nodes.md)
- [`grow` brought back groups that a repair had given up after both superblocks had gone back](bugs/repaired-volume-revives-groups.md)
- [Replay took a bad record header for the end of the journal](bugs/replay-stops-at-bad-header.md)
- [A SAN's reservation ended when its holder was retired](bugs/reservation-ends-with-its-holder.md)
- [A restart uncovered what mounts inside the volume had hidden](bugs/restart-drops-mounts-inside-the-volume.md)
- [A second restart forgot a loss that nobody had been told of](bugs/restart-forgets-untold-loss.md)
- [After a daemon's restart, only the process that took a lost lock is stopped](bugs/restart-spares-holders-helpers.md)
- [A process that has just started accepts a revoked certificate](bugs/restarted-master-admits-revoked-node.md)
- [A program that had lost its lock with its daemon spoiled the next holder's data](bugs/restarted-mount-forgets-lost-locks.md)
- [An old copy that has started five times is believed](bugs/restarted-store-outruns-notes.md)
- [The search for starved threads spent its rests in a busy loop](bugs/resting-reliever-spins.md)
- [A name gave `ENOENT` after another node had put it back](bugs/restored-name-gives-enoent.md)
- [A restored `certified.json` lets a revoked server back into etcd](bugs/restored-register-unrevokes-server.md)
- [A resumed removal deleted what a group had barred its user from](bugs/resumed-removal-sheds-barring-group.md)
- [A timed waiter that was suspended and resumed is not woken from another node](bugs/resumed-waiter-is-not-woken.md)
- [A SAN device that goes and comes back is never opened again](bugs/returning-device-is-never-reopened.md)
- [A rename is refused for two files that were never there together](bugs/returning-name-gives-eexist.md)
- [A disk that had been put to another use was still taken for the volume](bugs/reused-disk-is-written-over.md)
- [An `RWF_APPEND` write overwrote another node's append](bugs/reused-ring-entry-overwrites-append.md): an `RWF_APPEND` write overwrote another node's append if its `io_uring` entry was used again
- [A revoked machine can still write a SAN or Ceph](bugs/revoked-node-keeps-disk.md)
- [A machine that was asleep when it was revoked goes on reading a snapshot on Ceph](bugs/revoked-sleeper-keeps-ceph.md)
- [Any reader could condemn the right disk](bugs/right-disk-condemned.md)
- [A ring's append to a short file gives `EFBIG`](bugs/ring-append-gives-efbig.md)
- [An `RWF_APPEND` write landed in a hole at an old end](bugs/ring-append-lands-in-hole.md)
- [An append of over 256 segments through an `io_uring` was torn](bugs/ring-append-of-segments-is-torn.md)
- [A holder whose ring has the file outlives its lock](bugs/ring-holder-outlives-lock.md)
- [A ring's read into a mapping is refused](bugs/ring-read-into-mapping-is-refused.md)
- [A ring's read overwrote a mapped file](bugs/ring-read-overwrites-mapped-file.md)
- [A write through an `io_uring` gave `EAGAIN` at an old end](bugs/ring-write-gives-eagain.md): a write through an `io_uring` gave `EAGAIN` at an old end, and so did racing appends
- [A ring's `writev` of many short segments could be split](bugs/ring-writev-is-split.md)
- [One rotten sector fails reads of its sound neighbours](bugs/rot-fails-sound-neighbours.md)
- [A rotten sector of a hot file failed the sound pages before it](bugs/rot-in-hot-file-fails-sound-pages.md)
- [Rot in a journal's last record lost fsynced changes silently](bugs/rot-in-last-record.md)
- [The schedule could prune its newest snapshot, and two servers all of them](bugs/rotation-can-prune-the-newest.md)
- [A rotten inode is taken for a deleted one](bugs/rotten-inode-looks-deleted.md)
- [One rotten record kept a crashed node's locks until a repair](bugs/rotten-journal-holds-locks.md)
- [A rotten sector cannot be written again by itself](bugs/rotten-sector-cannot-be-rewritten.md)
- [A rotten block in a slot's tree cripples each node that takes the slot](bugs/rotten-slot-tree-cripples-node.md)
- [`fsck` refuses a volume whose superblock has rotted](bugs/rotten-superblock-blocks-repair.md)
- [A running program could be written to after a fencing, or by a user with very many open files](bugs/running-program-can-be-written.md)
- [A running program could be written to once its mode had changed](bugs/running-program-opened-for-writing.md)
- [A device went back under running nodes, and nobody noticed](bugs/san-reverts-under-nodes.md)
- [`scan --json` leaves out folders whose names differ only in bytes that are not UTF-8](bugs/scan-json-drops-latin-1-folders.md)
- [An on-access virus scanner got healthy nodes fenced](bugs/scanner-stalls-node.md)
- [An allocation on a full volume gave `EIO` in place of `ENOSPC`](bugs/scraps-give-eio.md)
- [`scrub` missed rot behind the block store's cache](bugs/scrub-misses-rot-behind-stores-cache.md)
- [`scrub` missed what was renamed meanwhile](bugs/scrub-misses-what-is-renamed.md)
- [`scrub` passed after a lazy unmount](bugs/scrub-passes-after-lazy-unmount.md)
- [`scrub` exited with 0 though a moving file had eluded it](bugs/scrub-passes-though-a-file-eludes-it.md)
- [Searches of the machine's threads waited for the table of mounts](bugs/searches-wait-for-mount-table.md)
- [A second mount spared a machine the fence agent](bugs/second-mount-spares-fence-agent.md)
- [`SEEK_END` could count a failed append](bugs/seek-end-counts-failed-appends.md)
- [`SEEK_END` on a log with one writer counted an append that had not happened](bugs/seek-end-wakes-to-told-size.md)
- [The job of a script that locks itself goes on beside the lock's next holder](bugs/self-locking-script-outlives-lock.md)
- [Whoever can read or flood the sentry's datagrams can hasten or delay a fencing](bugs/sentry-secret-in-clear.md)
- [A server's key cannot be revoked without stopping the farm](bugs/server-key-cannot-be-revoked.md)
- [A node that must shed very many locks after a master's death is fenced](bugs/shedding-after-a-masters-death-fences-node.md)
- [A long append landed more than its count, and its job wrote that again](bugs/short-append-lands-more-than-it-says.md)
- [A call outlasted 30 s in a long queue of short waits](bugs/short-waits-make-long-queue.md)
- [A signal at the end of a long wait for a lock gave `ENOLCK`](bugs/signal-at-grant-gives-enolck.md)
- [Damage that a SAN did not report was believed](bugs/silent-damage-is-believed.md)
- [A free lock gives `EINTR` while its master is silent](bugs/silent-master-gives-eintr.md)
- [A silent path slowed every fencing](bugs/silent-path-delays-fencing.md)
- [A failed node's proof came 20 s late](bugs/sleeper-holds-up-proof.md)
- [A slow data connection, a slow path and a slightly slow master were all kept](bugs/slow-data-connection-is-kept.md)
- [On a slow disk, what a dead node deleted is not freed](bugs/slow-discards-keep-a-left-nodes-space.md)
- [A rename, write or truncate outlasted 30 s on a slow disk](bugs/slow-disk-outlasts-deadline.md)
- [A node without a lease kept its locks](bugs/slow-disk-path-freezes-farm.md)
- [A late lookup brought old attributes in](bugs/slow-lookup-sees-old-attributes.md)
- [A loop of slow calls was taken for one overdue call, and young calls gave `EIO`](bugs/slow-loop-taken-for-overdue-call.md)
- [Slow masters were excused](bugs/slow-master-kept.md)
- [A fenced node's locks moved while its kernel was still dropping pages](bugs/slow-purge-stale-mapping.md)
- [A node that was slow to open its files again gave their handles up for good](bugs/slow-reopen-breaks-handles.md)
- [A slow search for readers sent a fencing round every node](bugs/slow-search-restarts-fencing.md)
- [A small punch that wiped a later store](bugs/small-punch-wipes-later-store.md)
- [A small write through an `io_uring` is taken for a piece of the one before](bugs/small-ring-write-is-refused.md)
- [A workstation cannot read by SMB what the farm has locked](bugs/smb-cannot-read-what-the-farm-has-locked.md)
- [A gateway's crash undoes a rename that SMB had answered](bugs/smb-change-is-undone.md)
- [An SMB close deletes the farm's new frame](bugs/smb-close-deletes-new-frame.md)
- [An SMB close deletes the farm's new frame, if that workstation has opened it too](bugs/smb-close-deletes-reopened-frame.md)
- [An SMB close deletes a frame that the farm has rewritten](bugs/smb-close-deletes-rewritten-frame.md)
- [One program's SMB close frees another's shared lock](bugs/smb-close-frees-others-lock.md)
- [An exclusive lock by SMB cannot be made shared](bugs/smb-downgrade-stays-exclusive.md)
- [An exclusive lock by SMB is only shared, if the file is open for reading](bugs/smb-exclusive-lock-is-shared.md): as on ext4
- [Samba granted a far lock that the node had refused](bugs/smb-far-lock-is-not-held.md)
- [An SMB flush of a lost write is never answered](bugs/smb-flush-is-never-answered.md)
- [Symbolic links cannot be used by SMB](bugs/smb-links-are-refused.md)
- [An SMB listing was short when the gateway's own process was killed](bugs/smb-listing-is-short-when-gateway-is-killed.md)
- [A listing by SMB leaves names out during a fault](bugs/smb-listing-leaves-names-out-in-a-fault.md)
- [`F_GETLK` by SMB turns its caller's exclusive lock into a shared one](bugs/smb-lock-test-weakens-lock.md): as on ext4
- [A name in another case is not found by SMB](bugs/smb-other-case-is-refused.md)
- [After an SMB reconnection, a descriptor writes to another file](bugs/smb-reconnection-opens-other-file.md)
- [An SMB client takes its lock again after another holder has had it](bugs/smb-reconnection-takes-lock-again.md): as on ext4
- [Removing a folder by SMB empties the folders that it links to](bugs/smb-removal-follows-link.md)
- [A rename by SMB replaces what a link points to](bugs/smb-rename-follows-link.md)
- [A rename by SMB is refused if the farm has just taken its new name](bugs/smb-rename-is-refused-beside-farm.md)
- [A rename by SMB replaces a file that the farm has just made](bugs/smb-rename-replaces-new-file.md)
- [A save by SMB empties a file that the farm has locked](bugs/smb-save-beside-farms-flock-empties-file.md)
- [A save by SMB overwrites a name that differs in case](bugs/smb-save-overwrites-other-case.md)
- [A second open by SMB gets the file that the farm has replaced](bugs/smb-second-open-gets-old-file.md): as on ext4
- [SMB gives an open file's old time](bugs/smb-shows-old-time.md)
- [A hot directory in a snapshot can have times from before its last change](bugs/snapshot-has-old-directory-times.md)
- [A hot directory in a snapshot can have another time at each mount](bugs/snapshot-has-times-from-its-future.md)
- [The mount of a snapshot that was taken during a quota's first count outgrows its memory budget](bugs/snapshot-mount-counts-quota-in-memory.md)
- [`snapshot mount` reads another configuration than it was given](bugs/snapshot-mount-ignores-config-name.md)
- [A snapshot on btrfs takes the store's reserve](bugs/snapshot-shares-stores-reserve.md)
- [The store aborts when snapshots fill its host](bugs/snapshots-fill-store-aborts.md)
- [A healthy node logs that a sound inode has gone back to an older copy](bugs/sound-inode-is-called-damaged.md)
- [`FIONREAD` is old on the dead mount of a machine that was spared](bugs/spared-machine-gives-old-fionread.md)
- [Once mappings had used the reserve, a reader's page let a store be dropped](bugs/spent-reserve-fails-holes.md): the dropped store is cured, and the reader gets `SIGBUS`, as on a full tmpfs
- [SQLite in WAL mode loses sight of a committed transaction](bugs/sqlite-wal-hides-commit.md)
- [`cp` and `sendfile` fail while a broken handle has the file mapped](bugs/stale-mapping-fails-copies.md)
- [A disk that completed no flush for ten minutes got a holder fenced](bugs/stalled-flushes-fence-holder.md)
- [A repair that had stood still destroyed files that were synced since](bugs/stalled-repair-writes-late.md)
- [A `status` that is stalled blames a sound cluster](bugs/stalled-status-blames-cluster.md)
- [On a device that only an agent fences, a format or a repair that had stood still wrote late](bugs/stalled-tool-cannot-be-fenced.md)
- [A master that started on an empty etcd got every node fenced](bugs/starting-master-begins-an-era.md)
- [On a crowded machine, `grow` was fenced](bugs/starved-grow-is-fenced.md)
- [A starved caller hid a long queue, and calls outlasted 30 s](bugs/starved-head-hides-long-queue.md)
- [A starved reader made other nodes' appends fail](bugs/starved-reader-fails-appends.md)
- [A starved reader saw zeros in place of an append](bugs/starved-reader-sees-zeros.md): a reader that was starved for 3 s saw zeros in place of an append
- [On a crowded machine, `status` took ten seconds or gave up](bugs/starved-status-is-late.md)
- [A starved thread that was handed a directory's lock went unnoticed](bugs/starved-thread-is-handed-a-directory.md)
- [`stat` and `SEEK_END` showed growth that another node's kernel did not have yet](bugs/stat-shows-untold-growth.md)
- [`statfs` was late just after one that was abandoned](bugs/statfs-after-abandoned-one.md)
- [`statfs` was up to 3 s late, and briefly counted a deleted, open file as free](bugs/statfs-is-late.md)
- [`status` said that all was well on a full store](bugs/status-misses-full-store.md)
- [A rename was refused by a new sticky bit and an old name](bugs/sticky-bit-judges-an-old-name.md)
- [Stopping a node while it joined cut its machine's power](bugs/stop-while-joining-cuts-power.md)
- [A wait for a file lock never ends if all masters are stopped together](bugs/stopped-masters-leave-waiter.md)
- [A machine is switched off if its mount is stopped while it waits to begin](bugs/stopped-mount-loses-power.md)
- [The ends of open files were hidden late, or never](bugs/stopped-node-gives-old-end.md)
- [An upgrade that stops the farm leaves it at the old level](bugs/stopped-upgrade-keeps-old-level.md)
- [A program's store to a mapping broke its own write lease](bugs/store-breaks-own-lease.md)
- [The block store misses a sector that goes back with its checksum](bugs/store-misses-paired-rot.md)
- [Every node emptied its cache when the store was away](bugs/store-restart-empties-caches.md)
- [The block store served rot](bugs/store-serves-rot.md)
- [A store under a write lease failed the next sync](bugs/store-under-lease-fails-sync.md)
- [A healthy node lost unsynced stores to a mapping](bugs/stores-lost-while-masters-away.md)
- [Stores to a mapping under a snapshot stopped their node's commits](bugs/stores-under-snapshot-stop-node.md)
- [A rename gave `ESTALE` beside a starved thread's old lookup](bugs/straggler-fails-second-pass.md)
- [Any user can take the set-id bits off another's file](bugs/stranger-clears-set-id.md)
- [A stranger with many addresses could displace a member's handshake](bugs/stranger-displaces-handshake.md)
- [A stranger could fill the log](bugs/stranger-fills-log.md)
- [A stranger could take every descriptor](bugs/stranger-takes-descriptors.md)
- [After root's open under `/proc`, the daemon opened the wrong files](bugs/stray-open-swaps-daemons-files.md)
- [A node that is out of descriptors is fenced when a stream begins](bugs/stream-without-descriptors-fences-node.md)
- [A master without etcd could not have a stuck holder fenced](bugs/stuck-holder-without-etcd.md)
- [A user who blocked its own list of mappings stopped all of another user's changes](bugs/stuck-maps-stop-others-writes.md)
- [A rename gave `EINVAL` while its kernel could not follow another node's move](bugs/stuck-move-gives-einval.md)
- [`sendfile` stopped at an old end while a frozen daemon's purge was stuck](bugs/stuck-purge-leaves-old-ends.md)
- [A node that kept pausing was never fenced](bugs/stuttering-node-is-kept.md)
- [A fault just after another node's large `fallocate` sets no room aside](bugs/sudden-fill-loses-store.md)
- [One bad bit in the superblock lost the volume](bugs/superblock-has-no-copy.md)
- [A node that lost its supervisor in a short outage was killed](bugs/supervisor-dies-in-short-outage.md)
- [Unsynced stores to a mapping were lost with a supervisor](bugs/supervisor-dies-with-kept-stores.md)
- [A write that a frozen daemon had just read was lost with its supervisor](bugs/supervisor-dies-with-unlisted-write.md)
- [A node stopped whenever its supervisor died](bugs/supervisor-is-not-replaced.md)
- [A flood of stores held up a recall, and got the node fenced](bugs/suspect-flood-fences-node.md)
- [Cached names, attributes and mappings are briefly stale](bugs/suspend-gives-stale-reads.md)
- [A daemon trusted its lease after suspend to RAM](bugs/suspended-daemon-trusts-lease.md)
- [`symlink` of a name that existed gave `ESTALE`](bugs/symlink-gives-estale.md)
- [`fsync` gave 0 though another node's crash had lost a change to that file](bugs/sync-hides-other-nodes-loss.md)
- [`fsync` did not cover what another node had changed](bugs/sync-misses-other-nodes-changes.md)
- [Synced appends to a shared log did not share commits](bugs/synced-appends-commit-one-by-one.md)
- [A late lookup lent its timeout to a renamed entry, and a synced save went into a deleted file](bugs/synced-save-goes-into-deleted-file.md)
- [A mapper whose stores were safe was killed for a lost `touch`](bugs/synced-stores-kill-mapper.md)
- [A `syncfs` failed once the mount point had gone](bugs/syncfs-after-lazy-umount-fails.md)
- [`sync` and `syncfs` confirmed nothing before Linux 6.18, or without loop devices](bugs/syncfs-without-loop-device.md)
- [systemd could suspend a machine that had a volume mounted](bugs/systemd-suspends-a-node.md)
- [A hot directory's size changes after its last create, so `tar` fails](bugs/tar-fails-on-finished-directory.md)
- [An `msync` of part of a file never reported a dead node's changes](bugs/tile-mapper-misses-loss.md)
- [A directory stayed removed on one node after a fencing had brought it back](bugs/timed-out-rmdir-stays-removed.md)
- [`fsck` and `grow` stop at a block that cannot be read](bugs/tools-stop-at-bad-block.md)
- [A node's trial lasted for its whole life](bugs/trial-never-ends.md)
- [A truncate that kept what was set aside](bugs/truncate-keeps-preallocation.md)
- [A sync missed a lost append if its node and the log's host died together](bugs/two-deaths-hide-lost-append.md)
- [`syncfs` and `umount` succeeded after a crashed node had lost files](bugs/umount-hides-crash.md)
- [After an interrupted `mount`, `umount` hid a loss](bugs/umount-hides-loss-after-interrupted-mount.md)
- [`umount` succeeded after changes had been lost](bugs/umount-hides-lost-changes.md)
- [`umount` of a dead mount succeeded, though the crash had lost files](bugs/umount-of-dead-mount-hides-crash.md)
- [With the store away, `umount` took longer than 80 s](bugs/umount-outlasts-its-limit.md)
- [`umount` removed a running node's crash list, and found no mark from a bind](bugs/umount-removes-live-crash-list.md)
- [An asynchronous append whose pieces cannot be counted is torn](bugs/uncounted-append-is-torn.md)
- [An etcd backup that is later than the disk gets every node fenced](bugs/undated-etcd-backup-fences-nodes.md): a refusal that is kept
- [A removed directory came back, but stayed dead on its node](bugs/undone-rmdir-stays-dead.md)
- [A process of root's that inherited a lost lock goes on while it cannot be examined](bugs/unexamined-root-heir-goes-on.md)
- [A lock was refused after a close that its holder's daemon could not wait for](bugs/unheard-close-refuses-lock.md)
- [A holder that could not be examined went on](bugs/unjudged-holder-goes-on.md)
- [A reader that the daemon does not know sees zeros in place of an append](bugs/unknown-reader-sees-zeros.md)
- [A change that could not be listed in `/run` was accepted, and an unreadable list was taken for empty](bugs/unlisted-change-is-accepted.md)
- [A lock that could not be listed was granted, and a list that could not be read was taken for empty](bugs/unlisted-holder-goes-on.md)
- [A machine that the agent could not find was let in](bugs/unlisted-machine-is-never-fenced.md)
- [A dead mount's locks move while a ring that `/proc` does not show holds a file](bugs/unlisted-ring-is-not-seen.md)
- [An unlock after an append freed the wrong bytes, and two nodes held one range](bugs/unlock-after-append-frees-wrong-bytes.md)
- [An unlock after an append and a relative seek freed the wrong bytes](bugs/unlock-after-relative-seek-frees-wrong-bytes.md)
- [An unlock that a fencing cut short did not give the lock up](bugs/unlock-at-fencing-stays-lost.md)
- [One path without the volume kept a node out](bugs/unmapped-path-stops-join.md)
- [An unmapped tile lost its room before it was written](bugs/unmapped-tile-loses-its-room.md)
- [An unmount left a few blocks waiting to be freed](bugs/unmount-leaves-blocks-pending.md)
- [After an unmount while etcd is away, `rmdir` and `chown` give `EIO` on other nodes](bugs/unmount-without-etcd-fails-rmdir.md)
- [A reader's unmount while etcd is away freezes a shared log](bugs/unmount-without-etcd-freezes-log.md)
- [A machine is switched off after a clean unmount](bugs/unmounted-machine-loses-power.md)
- [A disk goes back by more than the manual's 5 s](bugs/unnoted-disk-goes-back-far.md)
- [A program whose file was out of reach runs new bytes before it is killed](bugs/unreachable-program-runs-new-bytes.md)
- [A block that the disk cannot read stopped `fsck` and `grow` with no advice](bugs/unreadable-block-stops-repair.md)
- [A block that the disk cannot read stops a replay](bugs/unreadable-block-stops-replay.md)
- [With one unreadable group header, a full volume stalled a mapped file](bugs/unreadable-header-stalls-full-volume.md)
- [One block that the disk could not read stopped every recovery](bugs/unreadable-sector-stops-farm.md)
- [A thread that could not be looked at was taken to have ended](bugs/unreadable-thread-taken-for-ended.md)
- [A removal that was not recognised was refused by a new mode and an old name](bugs/unrecognised-removal-is-refused.md)
- [With no descriptors left, a read into a mapping was lost in silence](bugs/unretained-page-loses-read.md)
- [A fencing never ends if its node missed the rescan of a grown device](bugs/unscanned-node-blocks-fencing.md)
- [A punch wiped the store of a mapper that it did not find](bugs/unseen-mapper-loses-store-to-punch.md): a clear error
- [A store that is still getting its checksums could give a torn sector](bugs/unsummed-read-is-torn.md)
- [Other users can read three files in the folder of `up`](bugs/up-leaves-readable-files.md)
- [`glockworks up` fails after 90 s while a master is drained](bugs/up-waits-for-drained-master.md)
- [`up` and `status` gave false reasons when another version had written the view](bugs/upgrade-is-misdiagnosed.md)
- [`glockworks upgrade` turns lists on for a volume that was made with `--no-access-lists`](bugs/upgrade-turns-refused-lists-on.md)
- [The wait for a dead node's purge could keep its locks for good](bugs/user-holds-up-fencing.md)
- [Any user can keep `snapshot serve` from starting again](bugs/user-keeps-snapshots-from-being-served.md)
- [A user could make a fencing skip the wait for a purge](bugs/user-skips-wait-for-purge.md)
- [A user could hang a daemon or a supervisor that was starting a process](bugs/user-stalls-replacement.md)
- [Users who blocked the search for pins together lost a store in silence](bugs/users-in-league-lose-pinned-store.md)
- [A freed inode was written over the new file that had its sector](bugs/vacant-slot-replays-freed-inode.md)
- [A waiter could drop the state of an inode that had been locked since](bugs/waiter-drops-newer-state.md)
- [Waiting for pinned pages let a user stall a node, and got healthy nodes fenced](bugs/waiting-for-pins-stalls-a-node.md)
- [A node that has waited on a copy calls the right disk an old copy](bugs/waiting-node-refuses-right-disk.md)
- [A node that woke during a repair stopped that repair](bugs/waking-node-stops-repair.md)
- [SQLite's WAL mode lets a second node in beside a reader who cannot write, and a crash then loses commits](bugs/wal-viewer-lets-second-node-in.md)
- [A restart missed the inner mounts that jobs were using, and hung on a deep one](bugs/walk-after-a-crash-drops-inner-mount.md)
- [A walk found a name that another node had renamed, beside a starved thread](bugs/walk-passes-late-guard.md)
- [A watchdog that would reset nothing counted as proof](bugs/watchdog-that-cannot-reset-is-proof.md)
- [A file that only a watch kept in the kernel missed its new owner and list](bugs/watched-file-keeps-old-owner.md)
- [A fenced node's write could land, and a failed agent was ignored](bugs/weak-reservations-late-write.md)
- [One long write could not mend a damaged file](bugs/whole-rewrite-cannot-mend-damage.md)
- [A new inode that the disk wiped could look deleted](bugs/wiped-young-inode-looks-deleted.md)
- [An inode's first witness could not be written on a full pool](bugs/witness-waits-on-full-pool.md)
- [A workstation's append brings an old page back](bugs/workstations-append-brings-old-page-back.md): as on ext4
- [A workstation's append overwrites the farm's line](bugs/workstations-append-overwrites-line.md): as on ext4
- [A workstation's `flock` does not exclude the farm's](bugs/workstations-flock-two-holders.md)
- [A write on a rotten sector got its healthy node fenced](bugs/write-on-rot-fences-its-node.md)
- [A call waited for one writeback after another](bugs/writebacks-wait-in-turn.md)
- [After a crash, a synced young file had times from before it was made](bugs/young-file-has-early-times.md)
- [A cached read shows zeros past the end](bugs/zeros-past-the-end.md): as on ext4
