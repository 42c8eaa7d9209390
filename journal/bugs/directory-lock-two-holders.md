+++
status = "open"
class = "two-holders"
grave = true
issue = "**A `flock` on a directory holds only within one node**. Lock a file in the directory."
scripts = ["directory-lock-two-holders"]
+++

# A `flock` on a directory holds only within one node

## How it shows

A `flock` on a directory holds only within one node. Lock a file in the directory.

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

No fix is left to try on a kernel that refuses BPF. It needs a change to Linux.

A second reader of `fuse_dir_operations` agrees.

## The verdict

FUSE's directories have no `flock` operation, so the kernel grants the lock by itself and sends nothing. It needs a change to Linux. By reading, GFS2 is right.

## The test

[`directory-lock-two-holders`](../../tests/bugs/lost/directory-lock-two-holders.py) is expected to fail.
