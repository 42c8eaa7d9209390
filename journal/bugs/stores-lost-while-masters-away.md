+++
status = "fixed"
+++

# A healthy node lost unsynced stores to a mapping

## How it showed

A healthy node lost unsynced stores to a mapping if all masters were away for over 25 s, and the next sync reported it. The simulator showed it with `waits` 821969488.

## The cause

Writing a page back into a hole needs a group's lock. Writeback gave up after 25 s so that `msync` could end in time, and the kernel then counted the page as clean.

## The fix

The daemon answers the kernel, keeps the pages [in its backlog](writebacks-wait-in-turn.md), and never gives up for lack of time. Only a fencing, a full volume, damage or an error from the disk loses them.

That left one way to run out of time. Once somebody has waited for a lock in vain, the node refuses it at once to those who come later, until it moves. A writeback took that for a refusal, since its own
time was not up, and the script still lost megabytes in 2 of 18 runs. Such a writeback now asks again ten times a second (`fs::data::write`). It counts as a long job meanwhile, so a demote that waits for it is not taken to have hung.
The script then passed 36 of 36 runs, twelve at a time on four cores.

## The test

`tests/bugs/lost/stores-lost-while-masters-away.py`, and `stores_to_a_hole_outlast_a_group_lock_that_is_refused_at_once` in the simulator's scripts. The simulator no longer excuses a lost store under the real mount's code, however long an outage lasts.

## The cost

It is that of [the backlog](writebacks-wait-in-turn.md#the-cost).

## Attempts to break it

The retry was checked by reading only, and no loss was found. When its 25 s end it starts again with the same pages, and a fencing ends it. Writes that go to a host are already retried on that error. Its excuse had the usual limit, [which could get a holder fenced](holder-outwaits-its-excuses.md).
