+++
topic = "running"
+++

# Locks on directories

**A `flock` on a directory holds only within one node, and we found no acceptable way to change that.** It needs a change to Linux.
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

The last is a real way, which was [built and not kept](bugs/directory-lock-two-holders.md#what-was-tried). The daemon cannot tell an open that will lock from one that will only list, so every open of a directory
would need a cluster lock. A refused `LOCK_NB` leaves no trace, so it would fail whenever another node merely had the directory open.
We would not know which mode is wanted, so shared locks on two nodes, which work today, would wait for each other.
That trades a rare fault for wrong errors and endless waits in common cases.

Programs should lock a file in the directory.
