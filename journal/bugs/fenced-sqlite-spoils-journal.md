+++
status = "fixed"
+++

# A program that had lost its lock went on changing what the lock guarded

## How it showed

A program was in a SQLite transaction when its node was fenced. A program on another node took the locks and began its own. The first then wrote to the rollback journal, which was now
the other's, and the other's `ROLLBACK` left 3,276 of 5,000 rows changed for good. Any program that locks one file to change another had the same fault, and its unlock returned 0.
An independent tester of what clients see found it.

## The cause

A fencing broke only the handle through which a lock had been taken. Its holder heard nothing until it used that handle again.

## The fix

Nothing says what a lock guards, so `session::lost_locks` stops the holder. A node remembers each lost lock until it would have ended: by a close, or by an unlock of the whole file, which now gives `EIO`.
Until then every change by the holder or its descendants gives `EIO`, and their faults on files that are open for reading and writing `SIGBUS`. They can still read, sync and close.

If the caller descends from a party to a lost lock, or is of the taker's account, a worker lists its descriptors and its ancestors'. One of them is a holder if it has the locked file open, and is the taker or descends from it.
Once the taker has ended, the handle's opener stands in for it, [if the taker could lock for it](lost-lock-stops-launchers-jobs.md). The descriptor shows that the process's number has not been given out again.
A process of the taker's account that has the file open counts too, unless an intact handle may explain that, so a holder that has become a daemon is found if it has kept its account.

## The test

`tests/bugs/lost/fenced-sqlite-spoils-journal.py`, and `lost-lock-file-guards-nothing.py` for `flock`, shells, orphans and bystanders.

## The cost

A program that held any lock on the volume when its node was fenced can change nothing there until it gives the lock up, and nor can its descendants. So a scheduler that keeps a lock on the volume must be started again, or its jobs on that node fail.
While a node has a lost lock, each thread that makes changes there waits for [a look at its lineage](lost-lock-stalls-busy-server.md) once a second. Otherwise there is no cost. No format or protocol changed.

[Some mappings](lost-lock-leaves-some-mappings.md) and [some daemons](daemon-escapes-lost-lock.md) still escape.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script's first program is now a child, which must be killed, and the database must be as whole as before.
[`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) replaces `lost-lock-file-guards-nothing`. One case has changed sides: the command of `flock -o` has no lock, and goes on.
