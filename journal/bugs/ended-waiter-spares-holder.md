+++
status = "fixed"
+++

# A waiter for a `flock` let the holder's background job outlive the lock

## How it showed

A second reader found it. A script ran under `flock`, and had started a job by way of a subshell. Others on that node were waiting for the lock. The daemon crashed.
The script was killed, but the job went on, and overwrote what the next holder had synced.

## The cause

[An orphan was spared](holder-is-taken-for-reader.md) if any other handle of the file had an opener that had ended. That was thought rare, but a crash ends every waiter, and their handles stay on the list.

## What was tried

A process cannot have inherited a handle that is younger than itself. But that leaves the job that starts after the waiter, and kills a reader whose opening thread has ended. It was not built.

## The fix

The list says through which handles a lock is being waited for. Such a handle still explains the descriptors of its opener's family, but excuses no orphan.
The cost is two more writes of 48 bytes to `/run` for each blocking request, on a file whose descriptions have been locked. And an orphan that was itself waiting can be killed, where its call would have failed.

## The test

[`ended-waiter-spares-holder`](../../tests/bugs/lost/ended-waiter-spares-holder.py) has three kinds of waiter and four faults, and no waiter may be killed. It showed the bug for the crash.
