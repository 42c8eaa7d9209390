+++
status = "fixed"
+++

# A program with thousands of locks stalled its node

## How it showed

An independent tester of the fix for [a launcher's other jobs](launchers-other-jobs-are-killed.md) found it. That fix caused it.

A program holds a `flock` on each of many files, and closes a duplicate of each descriptor. Meanwhile another creates, syncs and locks a file of its own on that node. Any user can do this.
Each row is one run, on four cores that other tests shared.

| Locks | The daemon's threads | Its CPU time | The other's longest turn |
|---|---|---|---|
| 3,000 | 450 | 124 s | 15 s |
| 8,000 | 518 | Not measured | 49 s |
| 3,000, with no duplicates | 7 | 2 s | 0.01 s |
| 3,000, before that fix | 6 | 1 s | 0.01 s |

No call failed, and nobody was fenced. A turn is several calls, which were not timed apart, so it is not certain that one passed the 30 s of P13.

## The cause

`note_close` (crates/mount/src/handles/handing_on.rs) starts a watcher for each handle. Each looks through all of the taker's descriptors, so the work grows with the square of their number. Up to 1,024 looks run at once.

## The fix

A taker has one watcher, and each look serves all that it has closed since the last.

## The cost

A close that comes during a look is judged by the next one. Until then the taker's new children still die with a lost lock.

## The test

[`many-locks-stall-their-node`](../../tests/bugs/users/many-locks-stall-their-node.py) stops as soon as the daemon has 100 threads, as it did without the fix. `WATCH=60` times the other's calls.
