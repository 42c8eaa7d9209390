# Both the old and the new owner are refused

**This bug is open.**

## How it shows

Both the old and the new owner are refused during a `chown`, and the new one just after a fencing. Try again.

## The cause

Each kernel knows one owner, and refuses the other without asking. Two kernels cannot be changed at once.

The background is in [Late replies and old modes](late-replies-and-old-modes.md).

## What was tried

Nothing has been built. In the kernel's source, `fuse_do_setattr` calls `setattr_prepare` on the cached owner before it sends anything, and only a mount without `default_permissions` skips that.
So no reply can prevent the refusal. By reading, the one way left is for every node to hold the inode's kernel lock until all have the new owner, and then a slow node would hold up that file on all others.

## The test

[`chown-refuses-both-owners`](../tests/bugs/wrong/chown-refuses-both-owners.py) is expected to fail.
