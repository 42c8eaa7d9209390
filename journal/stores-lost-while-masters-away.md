# A healthy node lost unsynced stores to a mapping

## How it showed

A healthy node lost unsynced stores to a mapping if all masters were away for over 25 s, and the next sync reported it. The simulator showed it with `waits` 821969488.

## The cause

Writing a page back into a hole needs a group's lock. Writeback gave up after 25 s so that `msync` could end in time, and the kernel then counted the page as clean.

## The fix

The daemon answers the kernel, keeps the pages [in its backlog](writebacks-wait-in-turn.md), and never gives up for lack of time. Only a fencing, a full volume, damage or an error from the disk loses them.

## The test

`tests/bugs/lost/stores-lost-while-masters-away.py`. The simulator no longer excuses a lost store under the real mount's code, however long an outage lasts.

## The cost

It is that of [the backlog](writebacks-wait-in-turn.md#the-cost).
