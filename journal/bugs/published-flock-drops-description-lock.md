+++
status = "fixed"
+++

# On a published file, a `flock` and a description's lock are one lock

A model found it, in [testing the edge's rules](../testing-the-edges-rules.md). Few programs take both kinds through one open.

## How it shows

A reader on the farm takes a shared `F_OFD_SETLK` lock on a published file. Then it takes and drops a `flock` through the same descriptor. The gateway is granted an exclusive lock on those bytes. A process's `F_SETLK` and a `flock` stay apart.

## The cause

`Wanted::new` in `handles/locks.rs` makes a `flock` on a published file a record lock on the whole file, and keeps the kernel's owner. The kernel derives the owner of both kinds from the open file. So they are one locker, and either's unlock drops both.

## The fix

Where a file is another side's, a `flock` gets an owner of its own: the kernel's number, inverted. Such locks are all shared, so the two cannot conflict. On the file's own side a program could wait for itself, so there they stay one.

## The test

[`published-flock-drops-description-lock`](../../tests/bugs/lost/published-flock-drops-description-lock.py).
