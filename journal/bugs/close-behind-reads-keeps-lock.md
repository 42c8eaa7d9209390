+++
status = "fixed"
+++

# A lock outlived a close that queued behind other requests

## How it showed

A `flock` or a description's lock was still held after its last close had returned, if that came behind thousands of other closes. By reading, reads ahead did the same.

## The cause

The kernel sends a last close in the background, where only so many requests are let through at a time. [Before a lock is refused](../locks-that-end-with-a-close.md),
its holder's daemon made a call through its own mount, and took the answer to mean that all earlier closes had come. But that call passed the background's queue.

## The fix

The call opens and closes the root, and the release of that handle does go through the background's queue. `cache::closes` numbers these handles, and waits for the release of one that was opened after the question.

## The test

[`close-behind-reads-keeps-lock`](../../tests/bugs/stuck/close-behind-reads-keeps-lock.py).

## The cost

By reading: a refusal waits for whatever is in the background's queue on the holder's node, and gives `ENOLCK` if its call runs out of time first.

## Attempts to break it

After `umount -l` on the holder's node, its lock was refused at once while the file was open, and granted at once after the close.
