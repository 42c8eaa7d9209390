+++
status = "fixed"
+++

# A load from a page that was kept from its node never ended

## How it showed

An independent tester of [the fix for a broken handle's mappings](lost-lock-keeps-mapping.md) saw it once, in a record with the seed 9117, and that fix had caused it.
After a fencing, a load from a read-only mapping hung until its program was killed. That seed then showed it in 4 of 24 runs.

## The cause

The node refused each fill rightly, but only after a look at the machine's processes, which took a few milliseconds. The program had a timer that ticked every 3 ms.
Linux gives a fault up only after several failures in a row, and a signal in between starts it afresh. A trace showed just that: one `SIGALRM` after another, and `EIO` for every request.

## The fix

After a look has refused a thread a fill, its fills of that file are refused without one until the next sweep (`RefusedFills`). Sparing only the next fill its look was tried first, and was not enough.

## The test

[`failed-page-faults-for-ever`](../../tests/bugs/stuck/failed-page-faults-for-ever.py) failed without the fix.

## The cost

For up to a second, that thread can be refused fills, though its mapping has gone, if a handle is still broken. By reading, a timer that is quicker than any request can still keep a failing fault going.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). No page is kept from a whole node any more, so the script's fault is now made through the broken handle, and one through an intact handle must succeed.
