+++
status = "fixed"
+++

# A holder is taken for a reader, and outlives its lock

## How it showed

It was found as the first rule for holders was written. A shell held a `flock`, and started a job by way of a process that ended. Another program had the lock file open in the same mode, by way of a thread that had ended.
The node was fenced. The shell was killed, but the job went on, and overwrote what the next holder had synced.

## The cause

FUSE says through which handle a lock is taken, but not who shares that handle. `/proc` shows a descriptor's file and mode, but not its handle.

## The fix

[The kernel is asked](../finding-holders-exactly.md) whether each descriptor is of the locked description. Each table of descriptors that a thread has to itself is searched too, and a list of mappings of any length.

## The cost

[The first lock of each description is slower](../finding-holders-exactly.md#the-cost). [Some holders are still not seen](detached-job-outlives-lock.md).

## The test

[`holder-is-taken-for-reader`](../../tests/bugs/lost/holder-is-taken-for-reader.py) fails without the fix.
