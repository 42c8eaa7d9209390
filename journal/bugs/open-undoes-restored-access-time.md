+++
status = "fixed"
+++

# An open undoes the time of access that was set after it

## How it shows

A program opens a file that nobody has read for a day, and at once sets an old time with `futimens`. In three runs on a busy machine, 3, 9 and 10 of 200 files then had the present time.
The script showed it in 9 of 10 further runs. It happens on the node that has the file to itself, and on another. In ten tries with a `read` between the two calls it did not show.

## The cause

The open only starts [the work](../times-of-access.md). `store_time_of_open` (`crates/fs/src/calls/data/open.rs`) runs later, and asks afresh whether the file's time is a day old. A time that has been set meanwhile is, so it is replaced.
`note_access` (`crates/mount/src/session/accesses.rs`) widens the gap when it must first have a worker read the mount table.

## The fix

The open carries the file's ctime (`DueOpen`), and its time is stored only if that still stands. An open that a change follows at once is left for the next one to record.

## The test

[`open-undoes-restored-access-time`](../../tests/bugs/wrong/open-undoes-restored-access-time.py) showed it in 9 of 10 runs before, and in none of 13 after.
