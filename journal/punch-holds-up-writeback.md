# A writeback that waited for a punch through a whole outage

## How it showed

While the disk's flushes were stalled, a store to a mapped page at the edge of a punch waited until they went on, however long that took. So did a sync, a direct read,
an unmap or a close of that file, and a second punch or a truncate behind those. Other nodes got their errors in time, and nobody was fenced.

## The cause

[The second half of a punch has no deadline](punch-undone-by-outage.md), and waits while the next commit is full. A page that was stored to after the wipe must be written after it,
and that wait had relied on the punch's deadline. The kernel's own waits for a writeback cannot be failed in any other way than by answering it.

## The fix

Such a writeback waits for as long as any other, and then fails like any other: its stores are lost, and the next sync or close says so. The punch goes on waiting.
While the supervisor answers writes in the daemon's place, no program is waiting, so nothing is given up.

## The test

`no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` in the simulator's scripts, and `tests/bugs/stuck/punch-holds-up-writeback.py`, which is a race.

## The cost

Those stores used to outlast an outage of any length. They are now lost after 25 s, [as others are](stores-lost-while-masters-away.md).

## What is left

A call can still wait for [two writebacks in turn](writebacks-wait-in-turn.md), with a punch or without.

## Attempts to break it

It was only read. A writeback that gives up has its loss noted for the next sync, and none gives up while the supervisor covers.
