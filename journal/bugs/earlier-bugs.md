+++
status = "fixed"
+++

# Earlier bugs, which have no file of their own

They are told in the entries on decisions: see first those found by [the simulator](../bugs-found-by-the-simulator.md),
[the audit](../bugs-found-by-the-audit.md) and [the races](../racing-every-pair-of-calls.md), and [what FUSE only seemed to forbid](../what-fuse-leaves-no-way-to-do.md#since-mended).
These have scripts, in `tests/bugs/answers` and `tests/bugs/hangs`:

| Earlier bugs | Told in | Scripts |
|---|---|---|
| Synced appends turned to zeros, stores to mappings were lost, and sizes were old | [One gate for sizes](../one-gate-for-sizes.md) | `zeroed-appends`, `lookup-eats-mapped-stores`, `stat-loses-store`, `growth-eats-mapped-stores`, `otrunc-stale-size`, `sigbus-inside-file`, `mtime-undone` |
| `fsync` confirmed what a fencing had undone | [What a sync answers for](../what-a-sync-answers-for.md) | `fsync-after-fence`, `fsync-after-slow-flush` |
| Nodes disagreed about a store that a full volume had refused | [Changes to tests](../changes-to-tests.md#stores-that-a-full-volume-refused) | `full-volume-store` |
| `syncfs` confirmed nothing | [Hearing of `syncfs`](../hearing-of-syncfs.md) | `syncfs-confirms-nothing` |
| An `fcntl` lock vanished, a split lock hung the farm, and a waiter got errno 512 | [Bounding record locks](../bounding-record-locks.md) | `lost-write-lock`, `split-lock-hangs-farm`, `errno-512` |
| Two nodes won one rename, a live directory was dead, and a link count was wrong | [Names that change during a call](../names-that-change-during-a-call.md) | `rename-two-winners`, `live-directory-dead`, `stale-link-count` |
| A moved directory gave `ESTALE`, and kept its old `..` | [Directories that move](../directories-that-move.md) | `moved-directory-estale`, `stale-dot-dot` |
| Users got past modes, owners and the sticky bit | [Checking permissions again](../checking-permissions-again.md) | `open-after-chmod`, `chmod-by-old-owner`, `sticky-directory` |
| A link that dropped large packets stopped the farm | [A link's health is its progress](../health-is-progress.md) | `mtu-black-hole` |
| A stranger on the store's port left every mount dead | [Errors that outlasted their cause](../errors-that-outlasted-their-cause.md) | `store-port-squatter` |
| A full disk under the store ended a daemon, and stuck its fencing | [A store that fills](../a-store-that-fills.md) | `store-disk-full` |
| Killing a daemon with its supervisor left programs that could not be killed | [The supervisor](../the-supervisor.md) | `killed-node-hangs` |
| `grep`, `listxattr` and a deep rename got their node fenced | [Scans in stretches](../scans-in-stretches.md) | `grep-fences-node`, `listxattr-fences-node`, `deep-rename-fences-node` |
| A user made other users' calls give `EIO` | [One deadline](../one-deadline.md) | `eio-for-everyone` |
| A starved page fault got its node fenced | [A hostile user](../a-hostile-user.md) | `starved-fault-fences-node` |
