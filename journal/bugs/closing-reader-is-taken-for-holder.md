+++
status = "fixed"
+++

# A program that closed a file during the look was taken for the holder of its lost lock

## How it showed

An independent tester of [the second design for lost locks](lost-lock-stops-new-holder.md) found it, and the fix for lost locks had caused it.
One program had lost a lock in a fencing. Another of the same user never locked, but kept opening and closing that file, and now and then its writes to a file of its own gave `EIO`.
One that stored to a mapping of its own died of `SIGBUS`, in 11 of 12 runs, since [a refusal stands for a second](failed-page-faults-for-ever.md).

## The cause

Its descriptors were listed first, and the file's handles afterwards. One that had been closed in between explained nothing, so the process was refused for being of the holder's account.

## The fix

A handle that is closed during the look still counts for the process that opened it. At first it cleared everybody, which [lost data](polled-lock-frees-daemon.md).

## The test

[`closing-reader-is-taken-for-holder`](../../tests/bugs/wrong/closing-reader-is-taken-for-holder.py) failed without the fix.

## The cost

By reading, the false error remains if the thread that opened the file has ended too, or if over 256 of its handles are closed during one look.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script also fails if its innocent program is killed.
