+++
status = "fixed"
+++

# A `syncfs` waited for a punch that could be waiting for it

## How it showed

It was found by reading. If the mount point had been unmounted or made read-only while a bind was in use, a truncate or a punch beside a `syncfs` could give `EIO`.

## The cause

The daemon then [reaches its kernel through a private mount](old-node-renames-for-real.md), and making one waits for any `syncfs`. That waited for every punch, even one that had not been answered and needed the mount.

## The fix

A `syncfs` waits only for punches that have been answered (`session/punches.rs`). It promises nothing of the others, and those that have been answered need no mount.

## The test

`own-calls-wait-for-syncfs` in `tests/bugs/hangs` holds a punch before its answer, and calls `syncfs`. It shows that one link of the cycle is gone; the whole cycle has never been seen.

## The cost

None.

## Attempts to break it

By reading, a punch counts as answered from the poll of its reply until it has taken effect, so no `syncfs` passes over one that has returned.
