+++
status = "fixed"
+++

# After a daemon's restart, only the process that took a lost lock is stopped

## How it showed

A shell runs `flock 9`, and its node's daemon is killed and started again. A program on another node takes the lock and writes to the file that it guards. The shell then writes over that.
The developer who [stopped the holders themselves](restarted-mount-forgets-lost-locks.md) found this.

By reading, these escape too: the holder's children, such as the command of `flock FILE COMMAND`; a holder that has forked and left its lock to the child; a holder of a read lock only;
a holder that keeps its lock only through a mapping; and a holder's stores to a file that it maps on the new mount. So does any holder if `/run/glockworks` could not be written or has been emptied,
or if the daemon has no descriptor left with which to find the caller's process.

## The cause

A request for a lock names only the process that made it. Nothing says who else relies on the lock, and `/proc` does not show which handle a descriptor has.

## What was tried

The fix for the holders themselves was built, and goes only by facts. To go further takes a guess by descent or by user. The first version of [the fix for fencings](fenced-sqlite-spoils-journal.md) guessed so,
and testers found that it stopped a launcher's other jobs and a lock's rightful new holder, and stalled busy servers. That was not built a second time for restarts, and nor was a check of page faults.

## The fix

[A lost lock ends its holder](../a-lost-lock-ends-its-holder.md), and the next daemon applies the same rule as after a fencing, before it mounts. Read locks count too.
A child that has neither a descriptor nor a mapping of the locked handle holds nothing, and goes on, as it would on one machine if its parent were killed.

## The test

[`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) has `shell`, `command`, `orphan`, `heir`, `relocked`, `read_record`, `by_mapping` and `storing`, after a crash, a stop, and the death of all of a node's processes.
They replace this bug's own script and `relock-unlists-holder`.
