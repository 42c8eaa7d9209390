+++
status = "fixed"
+++

# A launcher's other jobs are killed

Found by an independent tester of the fix for [a failing holder's child](failing-holder-leaves-child.md). Release 0.5.0 does not have it.

## How it showed

A launcher takes a `flock`, forks a job that keeps the descriptor, and closes its own. A second later it starts another job, which never touches the volume. When the lock is lost, that job got `SIGKILL` too.
The log said that the launcher "has lost a flock", though it had none, and was itself spared. That broke P262, and the table of [programs that are killed](../../docs/semantics.md#programs-that-are-killed), which has only the descendants of those who have the description.

| Case | The other job was killed, over a fencing, a crash and a stop |
|---|---|
| With that earlier fix | 9 of 9 |
| The first job takes the lock itself (`CONTROL=1`) | 0 of 3 |
| 0.5.0 | 0 of 3 |

## The cause

`Families::note_takers` condemned all that a lock's taker had started since, for as long as anybody held the lock. It could not tell a taker that closed the file on the fault's error from one that had handed it on long before.

## The fix

After a taker's flush, the daemon looks whether that process still has the description, by a descriptor or a mapping (`handles::handing_on`). If not, and the node is healthy, the time of the close goes into the list of locks.
The taker's children that were born after it are then spared. Earlier ones still die, with all that they have started.

Two simpler ways were rejected by reasoning. To forget the taker would spare a worker whose job ends on the fault's error. To believe the flush alone would take the close of a second descriptor for the last.
The flush cannot wait for the look, since an `exec` blocks looks until its flushes are answered.

## The cost

One look on another thread, if a lock outlasts its taker's close by 10 ms. A job that is born in the same 10 ms as the close still dies, and so do all if the fault comes before the look has ended.
So does a later job's orphan that stays in a session or group that the launcher leads. These are part of [the kills in doubt](lost-lock-kills-bystanders.md).

## The tests

[`launchers-other-jobs-are-killed`](../../tests/bugs/wrong/launchers-other-jobs-are-killed.py) fails without the fix.
[`launchers-close-spares-worker`](../../tests/bugs/lost/launchers-close-spares-worker.py) guards against the two simpler ways, and passed before the fix too.
