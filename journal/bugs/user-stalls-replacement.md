+++
status = "fixed"
+++

# A user could hang a daemon or a supervisor that was starting a process

[Replacing supervisors](supervisor-is-not-replaced.md) caused the daemon's part of this bug.

## How it showed

A user [held the lock of `/proc`](user-delays-supervisors-start.md). A node whose supervisor then died was fenced, and lost the writes that it had not synced. Before supervisors were replaced, it wrote them back.
On a node whose undertaker died, nobody emptied the cache when its daemon was frozen, so a mapping kept its old page.

## The cause

The event loop started the new process, and waited until that had found its program in `/proc`.

## The fix

A thread of its own starts each process (`start_as`), and the old undertaker keeps watch for as long as that takes. If it has to end the mount, the daemon stops waiting for the new supervisor, and writes everything back.
The kernel also signals a supervisor when that thread ends, so the supervisor now looks whether its daemon has really died.

## The test

`user-stalls-replacement` in `tests/bugs/users`.

## The cost

By reading: a thread for the length of each start. A first supervisor that cannot be started is now reported as one that has died, after a line in the log with the reason.

## What is left

[The new process still waits for the user](user-delays-supervisors-start.md). If the supervisor and the undertaker both die meanwhile, nobody empties the cache of a node that loses its lease.
