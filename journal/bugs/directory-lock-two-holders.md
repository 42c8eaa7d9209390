+++
status = "fixed"
+++

# A `flock` on a directory holds only within one node

Its finder was not noted when it was listed.

## How it shows

Two nodes each granted an exclusive `flock` on one directory.

## The cause

The kernel grants it without a request. The `flock` call goes to a file system only through `flock` in its file operations, and otherwise to `locks_lock_file_wait`.
In the newest source that we have read, `fuse_dir_operations` still has neither `flock` nor `lock`.

The background is in [Locks on directories](../locks-on-directories.md).

## What was tried

Two cures were [designed](../what-fuse-leaves-no-way-to-do.md#a-lock-on-a-directory-there-are-two-ways), and both were tried as far as they would go.

**A BPF program on the hook `file_lock`**, which would give `ENOLCK` for an exclusive lock on a directory of ours. The test machine has the hook, but refused to load even an empty program for it,
with `EPERM`, to root. So this could not be tested, and was not built. It is still the best cure for a kernel that allows it.

**A guard: a shared `flock` that is taken on each directory before any program's open of it returns.** A process that answered `fanotify`'s permission events stood in for the daemon, on two real mounts.

| Call | Outcome |
|---|---|
| `LOCK_EX` with `LOCK_NB`, on both nodes | `EAGAIN` on both, so never two holders. It is refused when nobody holds it, too. |
| `LOCK_SH`, on both nodes | Granted |
| `flock -w 3 DIRECTORY true`, with no rival anywhere | It waited until its own timeout. Without one it would wait for ever. |

So the guard is no refusal for a caller that waits: the daemon hears nothing of the wait, and cannot end it with an error. It would hang programs that work today on one node.
By reading, finding such waiters in `/proc/locks` and passing a cluster lock round does not save it. The other nodes must then make their guards exclusive, and `flock_lock_inode` drops the shared lock
before it waits. A program there can take the exclusive lock meanwhile, while a third node has a shared holder.

**Turns: one node at a time may lock the directory, and on the others an exclusive guard is held.** The turn moves at an open, or for a waiter in `/proc/locks`. The same kind of stand-in ran on three real mounts, once for each column.
In the second, an open with `O_NONBLOCK`, as `opendir` makes, is guarded but moves no turn.

| Use | Every open moves the turn | Listings do not |
|---|---|---|
| `flock DIRECTORY command` on three nodes, where about 70 of 180 overlap with no guard | No overlap | No overlap |
| `flock -n`, while two other nodes run `ls` | 39 of 100 refused | None refused |
| `LOCK_NB` on an old descriptor, after a listing elsewhere | 20 of 20 refused | None refused |
| The same, after a lock elsewhere that has ended | Not run | 20 of 20 refused |
| `flock -s` for 1 s on three nodes | 3 s | 3 s |
| The guard's process dies | Two holders | Two holders |

So listings need cause no refusal. But a free lock is still refused, and shared holders on two nodes, which work today, would hang if they waited for each other.

**Turns, in the daemon.** 044e067d built them, with a guard at every open of a directory and a cluster lock for the turn. The next commit undid it. One run of each, on three real mounts of a very busy machine, in a build that is not optimised in full:

| Use | Without turns | With them |
|---|---|---|
| `flock DIRECTORY command`, 180 times on three nodes | 72 overlaps, in 0.9 s | No overlap, in 2.5 s |
| `flock -n`, while two other nodes run `ls` | None of 100 refused | None refused |
| `LOCK_NB` on an old descriptor, after another node has only opened the directory | None of 20 refused | **All refused** |
| `LOCK_NB` on a descriptor that was opened as `opendir` does, with no rival | Granted | **Refused** |
| `flock -s` for 1 s on three nodes | 1 s | 3 s |
| A waiter's daemon is killed | | **Two holders** |
| An open and a close, median of 200 | 254 µs | 1,902 µs |

The last second holder could be cured by sharing the guards with the supervisor, and by killing the waiters. The refusals cannot be.
`LOCK_NB` is answered from what the kernel already has. So of two nodes that have the directory open, either both would grant it, or one refuses a free lock.
We did not keep the turns, since programs that work today on one node would get those refusals, and shared holders that wait for each other would hang. Only a change to Linux gives right answers throughout.

A second reader of `fuse_dir_operations` agrees that it has no such operation.

## The fix

[Nodes now take turns](../locks-on-directories.md#what-is-built), since a false refusal does less harm than a second holder. [A descriptor that was opened for a listing](listing-handle-lock-two-holders.md) was left out at first.

## The tests

[`directory-lock-two-holders`](../../tests/bugs/lost/directory-lock-two-holders.py) has holders and waiters on three nodes.
[`directory-lock-outlives-its-node`](../../tests/bugs/lost/directory-lock-outlives-its-node.py) has a crash, a fencing, a pause and a stop. The simulator's stories are in `directory_locks`.
