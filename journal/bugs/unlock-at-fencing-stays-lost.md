+++
status = "fixed"
+++

# An unlock that a fencing cut short did not give the lock up

## How it showed

A program unlocked a whole file while its node was cut off, and got `EIO`. Once the node was back, all its changes gave `EIO`, until it unlocked again or closed the file.
An independent tester of [the fix for lost locks](fenced-sqlite-spoils-journal.md) found it, and that fix had caused it.

## The cause

An unlock gave up only locks that were lost already. This one was still on record at the fencing, and became a lost lock then.

## The fix

An unlock of the whole file marks the record as given up when it arrives. The fencing still breaks the handle, but does not stop the program.

## The test

`tests/bugs/wrong/unlock-at-fencing-stays-lost.py`.

## The cost

None. No format or protocol changed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The script also fails if its innocent program is killed.
