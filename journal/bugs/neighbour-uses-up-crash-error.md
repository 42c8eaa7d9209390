+++
status = "fixed"
+++

# After a crash a neighbour's `fsync` took the one error, and the author's gave 0

## How it showed

An independent tester of suspected losses found it, on release 0.5.0. A job appended to a shared log and closed it, and its daemon's crash lost the record. Another job's `fsync` got `EIO`. The first job then opened the log again, and its `fsync` gave 0.

## The cause

The list in `/run` named inodes, but not the threads that had changed them. After a fencing those were known, in memory.

## The fix

A second file lists the authors (`durability::at_risk`). Each stays there until its change is durable or it has been told, through any number of restarts. The next daemon drops those that have ended. The first file is as 0.5.0 reads and writes it.

## The cost

Two more writes to `/run` for each thread that changes a file between two commits.

## The test

[`neighbour-uses-up-crash-error`](../../tests/bugs/lost/neighbour-uses-up-crash-error.py).
