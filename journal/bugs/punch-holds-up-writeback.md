+++
status = "fixed"
+++

# A writeback that waited for a punch through a whole outage

## How it showed

While the disk's flushes were stalled, a store to a mapped page at the edge of a punch waited until they went on, however long that took. So did a sync, a direct read,
an unmap or a close of that file, and a second punch or a truncate behind those. Other nodes got their errors in time, and nobody was fenced.

## The cause

[The second half of a punch has no deadline](punch-undone-by-outage.md), and waits while the next commit is full. A page that was stored to after the wipe must be written after it,
and that wait had relied on the punch's deadline. The kernel's own waits for a writeback cannot be failed in any other way than by answering it.

## The fix

Such a writeback is answered as soon as it is known to follow the punch, and waits for the punch [in the backlog](writebacks-wait-in-turn.md). A first fix failed it after 25 s, which lost its stores,
and still let a store wait for two in turn.

## The test

`no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` in the simulator's scripts, and `tests/bugs/stuck/punch-holds-up-writeback.py`, which is a race.

That script used to fail now and then. Many copies side by side showed these ways:

- A store waited for [two writebacks in turn](writebacks-wait-in-turn.md).
- A node was fenced as having lost the disk, as [one that is on notice](notice-in-a-stall-fences-node.md) was.
- The rig read the name of a thread of the store that had just ended, and gave no verdict. It now passes over such a thread.
- With fourteen copies on four cores, making the files took over 40 s, which is longer than the script waits. That is overload, and no hang: each file adds two programs that never rest, and the time
  to make the next one grew steadily from 0.1 s to about 5 s. One copy makes all sixteen in a second.

## The cost

It is that of [the backlog](writebacks-wait-in-turn.md#the-cost).

## Attempts to break it

The script passed 21 of 21 runs, seven at a time on four cores. With fourteen at a time, twelve runs gave no verdict for the reason above, and no call in any of them took over 30 s.
