+++
topic = "running"
+++

# Locks on directories

**Nodes take turns at a directory's `flock`. That can refuse a free lock, where there used to be two holders.** Right answers throughout need a change to Linux.
GFS2 does not share the fault: its directories have the same lock operations as its files.

A second reader has since found that a BPF hook may wait after all, so what is said of that below is wrong. [Their design](what-fuse-leaves-no-way-to-do.md) has [been tried in part](bugs/directory-lock-two-holders.md#what-was-tried).

## What the kernel tells us

Nothing. These are the requests that the daemon read during each call, seen with `strace` on Linux 7.3.

| Call | Requests |
|---|---|
| `flock` on a file | `SETLK` |
| `flock` on a directory, to lock or to unlock | None, and no `fanotify` event either |
| `F_SETLK`, `F_OFD_SETLK` or `F_GETLK` on a directory | None |
| `close` of a directory | `RELEASEDIR`, with no flush before it |

Two nodes then both had `LOCK_EX`. Only `flock` can give two winners, since a directory cannot be opened for writing, and so has no `fcntl` write locks.

## The options

| Option | Verdict |
|---|---|
| Poll `/proc/locks` | It shows the lock, but only once both callers have been told that they have it. |
| Refuse the call with a BPF security hook | It cannot wait for other nodes, so it would refuse programs that use one node too. Many kernels do not have it turned on. |
| Let only one node at a time lock a directory. On the others, the daemon holds a `flock` of its own while the directory is open. | There would never be two winners, and one node alone would notice nothing. But see below. |

The last was [built once and not kept](bugs/directory-lock-two-holders.md#what-was-tried), for its refusals and its cost. We now hold that a refusal which a program can see is better than a second holder which it cannot.

## What is built

An open returns only once the node has the directory's *turn*, which is a record lock, or its *guard*, the daemon's own `flock`, has the lock. It needs no new message: a node that is refused a record lock
already asks the holder's node to deal with its closes, and that now offers the turn too.

| In 044e067d | Now | Why |
|---|---|---|
| Every open was guarded | Not one with `O_DIRECTORY` and `O_NONBLOCK` | `ls` and `find` pay nothing. That left two holders, so [they are guarded again](bugs/listing-handle-lock-two-holders.md) |
| An open waited up to 150 ms for the turn | It asks once | Programs open a directory to `fsync` it, and those on different nodes must not queue |
| The holder of a turn asked the master every 5 ms whether it was wanted | It is told | A directory can stay open for days |
| The event loop read `/proc/locks` every 5 ms for each directory | A worker reads it for all, every 5 to 250 ms, and only while some guard has a lock | That read waits for every processor |
| A guard ended with the daemon | A copy lies in a socket that the supervisor and the undertaker have too | A waiter got the lock when its daemon died |
| A holder outlived its node | Holders and waiters are killed, as `fdinfo` and `/proc/locks` show them | As for any lock. A waiter cannot be given an error |

Three other ways were thought through and not built.

- **Send each guard to the supervisor.** An open would then wait for that process, and a new supervisor would need them all again. The socket needs nobody's attention.
- **Open the guard only when the turn is elsewhere.** That saves most of the cost. But a fenced node cannot open anything through its mount until it serves again, and by then it must be guarded. This was [built later](bugs/listing-handle-lock-two-holders.md#the-cost).
- **Open the guard on the mount itself.** It closes a moment after the program's descriptor, so `close` and then `umount` would give `EBUSY`. It is on a copy of the mount.

## The cost

Medians in µs, on real mounts in the `quick` build, on four cores of a busy machine. Each figure is one run, and the builds ran alternately.

| Use | Before | With turns |
|---|---|---|
| A listing, by `opendir` | 147, 121, 140 | 135, 141, 137 |
| The same through a guarded descriptor, as every listing would be if none were left out | 147, 133, 145 | 369, 345, 362 |
| `open` and `close` | 25, 25 | 212, 198 |
| `open`, `fsync` and `close`, on three nodes at once | 92, 85 | 529, 617 |
| `flock DIRECTORY command`, 180 times on three nodes | 102 and 79 overlaps, in 0.5 s | No overlap, in 1.5 s |

The main job opens no directory. While a master is away, an open that is not for a listing waits for up to 2 s, and then goes on under the guard.

## Wrong guesses

- I took every open of a directory for a program's. The kernel also opens a parent to find the name behind a file handle, while that is in no tree. The daemon cannot open such a directory, so the handle never worked again. It now goes unguarded.
- The unmount helper opened the root to sync it, and so waited for a master that was away. The node then could not leave, and its machine lost its power. It now opens as for a listing.
