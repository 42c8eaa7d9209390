+++
status = "open"
class = "false-errors"
issue = "**Both the old and the new owner are refused** during a `chown`, and the new one just after a fencing. Try again."
races = ["chown-refuses-both-owners"]
+++

# Both the old and the new owner are refused

## How it shows

Both the old and the new owner are refused during a `chown`, and the new one just after a fencing. Try again.

## The cause

Each kernel knows one owner, and refuses the other without asking. Two kernels cannot be changed at once.

The background is in [Late replies and old modes](../late-replies-and-old-modes.md).

## What was tried

In the kernel's source, `fuse_do_setattr` calls `setattr_prepare` on the cached owner before it sends anything, and only a mount without `default_permissions` has that pass over the owner, with `ATTR_FORCE`. So no reply can prevent the refusal.
For a call on a descriptor, the only thing that always comes before it is `inode_lock`, in `chmod_common`, `chown_common` and `vfs_utimes`. So every kernel must hold that lock from before the first has the new owner until it has that itself.

That was built. A `chown` first had every node start a change of times through its own mount, and hold the answer back until the new owner was announced. The script then did not show, in three tries.
But two nodes that changed one file's owner at once deadlocked within two calls, and both gave `EIO` after 25 s. Each `chown` holds its own kernel's lock, which the other's barrier needs, and FUSE sends no request after `chown_common` has released it.
So one of the two must go ahead without the barrier, which is this bug again. By reading, a slow node would also stop every write to that file on all others. It was thrown away.

No complete fix is possible. A barrier that gives way to another `chown` could still be tried, and would cure only the case of a single one.

## The verdict

The kernel refuses from its own copy of the owners, before any request. It is a clear error, and lasts only for the `chown`.

## The test

[`chown-refuses-both-owners`](../../tests/bugs/wrong/chown-refuses-both-owners.py) is expected to fail.

## Attempts to break it

A second reader read `fuse_do_setattr` and `chown_common` in the kernel's source, and an older form of `vfs_utimes`, and agrees that no complete fix is possible.
