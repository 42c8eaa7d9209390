+++
status = "fixed"
+++

# A read after a punch gave the old bytes

## How it showed

An independent tester of file contents found it, on release 0.5.0. One program read a file from front to back, and another on its node punched just ahead of it. About one punch in five was followed by stale reads.

## The cause

The punch dropped what had been read ahead as its recall began. The reader then made a new stream, whose fetches were lent the punch's own lock, and so got the old bytes.

## The fix

Every change on a node now drops its file's streams in one place, `PageCache::overtake`, which the file system calls under the change's lock. A truncate no longer does that by hand.
Only a punch lends its lock while it changes bytes, so nothing is read ahead during one, and an assertion says so. A fill that overlaps the end of a failed punch fetches its pages again.

## The cost

A file is not read ahead while it is being punched.

## The test

[`read-ahead-outlives-punch`](../../tests/bugs/wrong/read-ahead-outlives-punch.py) saw no stale read after 227 punches.
The mount tests' stand-in for the file system now announces a truncate, as the real one does.
