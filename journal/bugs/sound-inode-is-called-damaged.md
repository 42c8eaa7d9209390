+++
status = "fixed"
+++

# A healthy node logs that a sound inode has gone back to an older copy

## How it shows

With no fault, a node that had stored to a mapping of a hot file logged `damaged metadata; unmount and run glockworks fsck`. No call failed, and `fsck` was clean.
[An outside recorder](../promise-checks.md) found it. It came with [the writer's turn](../when-a-late-store-may-be-merged.md), and was in no release.

## The cause

A lock can be granted, and called back before any call has taken it up. The inode's state is then still unlocked, whatever the grant's mode was.
The demote took that for a cold file, and read the inode for its turn. But the grant was a deferred one, so the host was writing that inode and its witness, and the witness was read later.
A probe counted 33 such reads in one run of 8 s. The simulator made none in 132 seeds of `sizes`, `growth` and `mounts`.

The copy left the cache at the end of the same demote, so nothing was written from it. That is how this differs from the read that e1247067 removed.
My first guess was the store's new log, which delays its stripes.

## The fix

Such a demote lets no pages go. They left with the lock before it, and were stamped then.

## The test

[`sound-inode-is-called-damaged`](../../tests/bugs/wrong/sound-inode-is-called-damaged.py) logged 11 such lines in 12 s without the fix, and none in three runs with it.
