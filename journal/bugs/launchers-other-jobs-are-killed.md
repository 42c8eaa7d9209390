+++
status = "fixed"
+++

# A launcher's other jobs are killed

Found by an independent tester of the fix for [a failing holder's child](failing-holder-leaves-child.md). Release 0.5.0 does not have it.

## How it shows

A launcher takes a `flock`, forks a job that keeps the descriptor, and closes its own. A second later it starts another job, which never touches the volume. When the lock is lost, that job gets `SIGKILL` too.
The log says that the launcher "has lost a flock", though it has none, and is itself spared. That breaks P262, and the table of [programs that are killed](../../docs/semantics.md#programs-that-are-killed), which has only the descendants of those who have the description.

| Case | The other job was killed, over a fencing, a crash and a stop |
|---|---|
| With the fix | 9 of 9 |
| The first job takes the lock itself (`CONTROL=1`) | 0 of 3 |
| 0.5.0 | 0 of 3 |

## The cause

`Families::note_takers` in `crates/mount/src/linux/killer/families.rs` condemns all that a lock's taker has started since, for as long as anybody holds the lock. It cannot tell a taker that closed the file on the fault's error from one that handed it on long before.

## What is left to try

The taker's `close` sends a `FLUSH`. If that comes while the node is healthy, and the taker has no other descriptor of the description, take it out of the stake's `taker`, or note the time and spare its later children.

## The test

[`launchers-other-jobs-are-killed`](../../tests/bugs/wrong/launchers-other-jobs-are-killed.py) is expected to fail.
