+++
status = "fixed"
+++

# The daemon reached its own mount by path

## How it showed

After `umount -l` and a new mount at the same folder, the old daemon really renamed directories, in about a quarter of 120 folders.
With only a container's bind left, or with the mount point made read-only beside a bind that could write, another node's
synced appends turned to zeros. A moved directory kept its old `..`, and a file's new owner was refused.

## The cause

Some of the daemon's work is done by calls through its own mount: it renames an entry that another node has moved, and it queues for
the kernel's lock on a file to learn that a caller has left it. For each call it opened the mount point's path, and trusted what was there.

Another node's mount took such a rename for a program's. A bare folder gave `ESTALE`, and a read-only one `EROFS`, and both were taken
as proof that no call held the file's lock. So the file grew while a reply with its old size was still on its way.

## The fix

`kernel::own_mount` is now the only way in. It opens the path without a request, and checks that this is the root of the daemon's own
file system. If it is not, or the call finds it read-only, the same file system is mounted again for that one call, in nobody's tree.
The loop device stays open, so its number cannot go to another mount. A failure to get in carries no error number, and so proves nothing.

The daemon cannot simply keep a mount of its own, because an unmount would then never reach it.

A new mount waits for any `syncfs` that is under way. So `syncfs` itself never makes one, and recalls dirty pages if the path will not do.
The paths that `glockworks locks` shows come the same way. The supervisor and the undertaker make no such calls, and are given no way to.

## The test

In `tests/bugs/lost`: `old-node-renames-for-real`, `bind-outlives-its-folder`, `read-only-folder-zeroes-appends`, and
`moves-reach-every-kind-of-mount`, which is no race, and also covers read-only file systems and mounts with no loop device.

## The cost

By reading: each call through the mount makes five more system calls and one more request. Where the path will not do, it also
mounts and unmounts. No format or protocol has changed.

## What is left

By reading, and only while the mount point leads elsewhere or is read-only: the daemon's calls wait for a `syncfs`. If that is itself waiting
for a truncate or a punch which needs such a call, they wait until their deadline and fail with `EIO`.

## Attempts to break it

- Each user of such a call was read for what it makes of a failure. The wait for writeback on old kernels [went on regardless](old-kernel-recall-goes-on.md), and is fixed.
  The wait for closes also goes on, so a daemon with no descriptors [can refuse a lock](unheard-close-refuses-lock.md) whose holder's close is still queued.
- [The deadlock with `syncfs`](own-calls-wait-for-syncfs.md) did not show under load.
