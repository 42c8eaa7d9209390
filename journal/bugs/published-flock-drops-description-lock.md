+++
status = "open"
class = "two-holders"
issue = "**On a published file, to drop a `flock` also drops the `F_OFD_SETLK` locks of the same open file.** A workstation can then lock what the farm's reader thinks it holds. Use one kind of lock through each open."
scripts = ["published-flock-drops-description-lock"]
+++

# On a published file, a `flock` and a description's lock are one lock

A model found it, in [testing the edge's rules](../testing-the-edges-rules.md). Few programs take both kinds through one open.

## How it shows

A reader on the farm takes a shared `F_OFD_SETLK` lock on a published file. Then it takes and drops a `flock` through the same descriptor. The gateway is granted an exclusive lock on those bytes. A process's `F_SETLK` and a `flock` stay apart.

## The cause

`Wanted::new` in `handles/locks.rs` makes a `flock` on a published file a record lock on the whole file, and keeps the kernel's owner. The kernel derives the owner of both kinds from the open file. So they are one locker, and either's unlock drops both.

## The fix that I would make

Give such a `flock` an owner of its own, by flipping a fixed bit of the kernel's number in `Wanted::new`. The farm's locks on these files are all shared, so the two cannot conflict. Do it only on the farm, or a gateway's program could wait for itself. This was not built.

## The test

[`published-flock-drops-description-lock`](../../tests/bugs/lost/published-flock-drops-description-lock.py).
