+++
status = "fixed"
+++

# Stopping a node while it joined cut its machine's power

## How it showed

A second reader sent `SIGTERM` just after the log said `joined`. Three times out of three the node exited with 0, and the fence agent was then run against its machine.
So it was for a node that was stopped just after `glockworks fence`, and for one whose folder had been removed while it waited to join.

## The cause

Each left a member with a slot behind, and nobody joined again to give proof. Before agents were required, that cost the others only a lease.

## The fix

With an agent, a node that is told to stop gets 5 s to finish joining, and then leaves as usual. A node that cannot mount leaves too.

To leave at once, in the middle of the start, would have cured only the first case. A new cause of death, for a member that has served nothing, would have changed the protocol and still missed the second.

A node that cannot join within those 5 s still costs its machine the power, if it has a member in the view. So does one that is stopped while the store is away.

## The test

[`stop-while-joining-cuts-power`](../../tests/bugs/stuck/stop-while-joining-cuts-power.py) has the three cases.
