+++
status = "open"
class = "false-errors"
issue = "**A sync or a `close` gives `EIO` after a punch, though nothing is lost,** if a mapping on that node faults near the range, and the punching thread at once truncates, punches or removes an unsynced file on any file system. Rarely, so does a store that races the punch and is kept. Check the file, and sync again."
races = ["punch-raises-false-alarm", "punch-before-store-raises-false-alarm"]
+++

# A punch is said to have wiped stores that nobody made

## How it shows

The node logs `a punch has wiped stores that raced with it`, and the file's next sync or `close` gives `EIO`. No program need have stored at all. 0.1.0 did not do this.
[An outside recorder](../promise-checks.md) found it, in workers that each punch only their own range of one file, and then make the same call on a local disk.

## The cause

[A wiped store is known](../punching-before-the-reply.md) by a rise in the punching thread's `cancelled_write_bytes`. The count is read again only after the reply, when the thread may be several calls further on,
and it rises for a dirty page of any file. It is consulted once a page of the range has been handed out writable, and reading around a neighbour's fault does that.

The count also rises for a page that a fault has made dirty, [if the wipe comes before the store itself](../detaining-a-late-fault.md).

## What was tried

The thread cannot be held at the end of its call, so the second reading cannot be made exact. No page of the range is now handed out to a fill of several pages until the wipe is over.
That made it rare, and did not end it: one run of eight showed it, in about 20,000 punches. The likely remainder is a read around a fault that lacks only one page.

## The test

[`punch-raises-false-alarm`](../../tests/bugs/wrong/punch-raises-false-alarm.py) is expected to fail. Before that change it did so within 20 and 100 punches, and 0.1.0 passed 2,020.
[`punch-before-store-raises-false-alarm`](../../tests/bugs/wrong/punch-before-store-raises-false-alarm.py) shows the second cause, in about one crowded run of ten. `punch-wipes-store-in-silence` allows no false alarm, so this cause fails it, and `make test`, as often.
