# A call that waits for one writeback after another

**This bug is open.**

## How it shows

The disk's flushes stall for over 30 s, and a node has changed enough to fill its next commit. An `fsync`, `msync`, direct read, punch, truncate or close of a file that has dirty mapped pages
then waits for over 30 s. In the trials, they ended when the outage did, after 32 to 37 s. By reading, the bound is 25 s for each writeback that the call has to wait for.

## The cause

A writeback is never hurried, since it loses stores if it fails, so each has 25 s of its own. The kernel sends a page's next writeback only when the last has ended, and a recall writes pages one at a time.
A call waits for them in the kernel, where the daemon cannot fail it.

## What a fix needs

Failing a file's later writebacks at once would bound the wait, but would lose stores that are saved today when the outage ends. A fix must instead answer the kernel and keep the pages until the disk is back,
within a limit of memory, and in order with reads and recalls. That would also cure [the loss of such stores](stores-lost-while-masters-away.md). It has not been attempted.

## The test

`tests/bugs/stuck/writebacks-wait-in-turn.py`.
