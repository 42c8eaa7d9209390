+++
status = "open"
class = "hangs"
issue = "**A program that holds thousands of `flock`s, and closes a second descriptor of each, stalls its node's other calls for tens of seconds.** Python's `mmap` closes such a descriptor. Use `fcntl` locks, or fewer."
races = ["many-locks-stall-their-node"]
+++

# A program with thousands of locks stalls its node

## How it shows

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
One look for all of a taker's locks would do.

## The test

[`many-locks-stall-their-node`](../../tests/bugs/users/many-locks-stall-their-node.py) stops as soon as the daemon has 100 threads. `WATCH=60` times the other's calls.
