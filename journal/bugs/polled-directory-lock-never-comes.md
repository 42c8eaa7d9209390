+++
status = "fixed"
+++

# A poll for a directory's free `flock` never succeeded

A model found it, in [testing the edge's rules](../testing-the-edges-rules.md). It came with [the turns](../locks-on-directories.md#what-is-built): 0.6.0 passes its script.

## How it showed

A program opens a directory once, and loops on `LOCK_NB`, as `exec 9<DIRECTORY; until flock -n 9; do sleep 1; done` does. Another node has opened the directory meanwhile, locked nothing, and closed it. Every try gave `EAGAIN`.

## The cause

A node asked for a turn again only for a waiter in `/proc/locks`, and a refused `LOCK_NB` is never listed there.

## The fix

A node that has a directory open and lacks its turn tries for it once a second, without making a holder offer it.

To queue for the record lock would need no polling. But a queued node would get each turn that was offered to a third, whose `flock -n` would then always fail. That was not built.

## What is left

While two nodes both keep the directory open, only the one that has the turn can poll with success. The manual says so.

## The test

[`polled-directory-lock-never-comes`](../../tests/bugs/hangs/polled-directory-lock-never-comes.py).
