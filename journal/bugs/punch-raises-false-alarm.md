+++
status = "open"
class = "false-errors"
issue = "**A sync or a `close` can give `EIO` after a punch, though nothing is lost,** if the range is read during the punch, and a debugger has the puncher or a mapper, or the machine is overloaded. Check the file, and sync again."
races = ["punch-raises-false-alarm"]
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

No page of the range is now handed out to a fill of several pages until the wipe is over.
That made it rare, and did not end it: one run of eight showed it, in about 20,000 punches. The likely remainder is a read around a fault that lacks only one page.

Now [the puncher and the mappers are detained](../detaining-a-late-fault.md), which makes the count exact and ends the second cause. What is left needs a thread that cannot be detained,
or a wipe that has ended over 20 ms before the daemon learns of it, so that the puncher has gone on.

## The test

[`punch-raises-false-alarm`](../../tests/bugs/wrong/punch-raises-false-alarm.py) is a race for what is left. [`punch-before-store-raises-false-alarm`](../../tests/bugs/wrong/punch-before-store-raises-false-alarm.py) and [`punch-wipes-store-in-silence`](../../tests/bugs/lost/punch-wipes-store-in-silence.py) guard against the second cause,
which used to fail them in about one crowded run of ten. [`punch-mistreats-detained-threads`](../../tests/bugs/lost/punch-mistreats-detained-threads.py) has a debugger, signals and kills.
