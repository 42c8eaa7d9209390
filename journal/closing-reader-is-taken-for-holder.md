# A program that closed a file during the look was taken for the holder of its lost lock

## How it showed

An independent tester of [the second design for lost locks](lost-lock-stops-new-holder.md) found it, and the fix for lost locks had caused it.
One program had lost a lock in a fencing. Another of the same user never locked, but kept opening and closing that file, and now and then its writes to a file of its own gave `EIO`.
One that stored to a mapping of its own died of `SIGBUS`, in 11 of 12 runs, since [a refusal stands for a second](failed-page-faults-for-ever.md).

## The cause

Its descriptors were listed first, and the file's handles afterwards. One that had been closed in between explained nothing, so the process was refused for being of the holder's account.

## The fix

If a handle of the file is closed during the look, the account counts for nothing.

## The test

[`closing-reader-is-taken-for-holder`](../tests/bugs/wrong/closing-reader-is-taken-for-holder.py) failed without the fix.

## The cost

By reading, a holder that is known only by its account [escapes](daemon-escapes-lost-lock.md) for up to a second after such a look.
