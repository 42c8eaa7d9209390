+++
status = "open"
class = "hangs"
issue = "**A program that polls for a directory's `flock` with `LOCK_NB` is refused for ever** if another node has opened the directory since it did, as `sync DIRECTORY` does. Open the directory again for each try, or wait for the lock."
scripts = ["polled-directory-lock-never-comes"]
+++

# A poll for a directory's free `flock` never succeeds

A model found it, in [testing the edge's rules](../testing-the-edges-rules.md). It came with [the turns](../locks-on-directories.md#what-is-built): 0.6.0 passes its script.

## How it shows

A program opens a directory once, and loops on `LOCK_NB`, as `exec 9<DIRECTORY; until flock -n 9; do sleep 1; done` does. Another node has opened the directory meanwhile, locked nothing, and closed it. Every try gives `EAGAIN`.
The manual says that a free lock can be refused, but not that this lasts when no other node has the directory open.

## The cause

`offer_turn` shuts the guard and gives the turn up. `watch_for_waiters` asks for it again only for a waiter in `/proc/locks`, and a refused `LOCK_NB` is never listed there. So the guard stays shut until a program on this node opens the directory.

## The fix that I would make

A node that has a shut guard also asks for the turn when it is free, without making a holder offer it. It could queue for the record lock, which needs no polling. The turn then comes back at the other node's last close.
Two nodes that both keep the directory open would still leave one refused, and the manual should say so. This was not built.

## The test

[`polled-directory-lock-never-comes`](../../tests/bugs/hangs/polled-directory-lock-never-comes.py).
