+++
status = "open"
class = "hangs"
issue = "**A poor link slows the farm, and nobody is fenced,** if it is under 70 ms late, drops only packets over 16 KiB, is a SAN's and takes under a second, or spoils only a data connection that is never quiet. A node that is 25 ms late loses its hosting, but not its locks. A master's link that drops large packets costs its one wait only when the first is sent. Watch `glockworks top`, and fence or drain by hand."
races = ["slightly-slow-node-is-kept", "poor-link-is-not-graded"]
stories = ["bad_links::a_master_that_can_send_only_small_packets_stands_by_before_a_large_one_is_needed"]
+++

# A poor link slows the farm, and nobody is fenced

## How it shows

A poor link slows the farm, and nobody is fenced, if it is under 70 ms late, drops only packets over 16 KiB, is a SAN's and takes under a second, or spoils only a data connection that is never quiet. A master's link that drops large packets costs its one wait only when the first is sent. Watch `glockworks top`, and fence or drain by hand.

## The cause

Links are graded by what TCP sees, against fixed limits.

The background is in [A link's health is its progress](../health-is-progress.md).

## What was tried

A node that is 25 ms further away than the others now [loses its hosting](../what-a-node-costs-others.md), which was most of its cost. [`slow-host-keeps-hosting`](../../tests/bugs/stuck/slow-host-keeps-hosting.py) tests that. It is still not fenced.

[A quiet data connection, a path that takes over a second, and a master that is over 50 ms late](slow-data-connection-is-kept.md) are now graded.
For a node, a lower limit trades a slow farm for lost work: TCP holds an acknowledgement back for up to 40 ms on a sound link.
A busy connection's delay cannot be told from the node's own queue, and grading that [got all writers fenced](busy-store-link-fences-writers.md).

Large probes go to the masters only after some other trouble. In a soak (`audit run any --seed 2183777905`), a master that could send only small packets so served for 23 s, and then cost one wait of 3.6 s. The audit fails a wait that comes so late.
A trial had each node send the masters a large probe every 2 s. The story below then passed, and so did the simulator's other stories about bad links. It was not kept, since it had no other testing, and only brings the wait forward.
The probe blocks the connection as any large message does, so by reading it would stop an idle farm at once if all masters had that flaw.

Two fixes are left to try. A busy node could stop its transfers for a moment when its round trips are long, and measure then. And the large probe could have a connection of its own.

## The test

[`slightly-slow-node-is-kept`](../../tests/bugs/stuck/slightly-slow-node-is-kept.py) is expected to fail. [`poor-link-is-not-graded`](../../tests/bugs/stuck/poor-link-is-not-graded.py) has a master right at the limit, where an idle node is slow to see it, and still shows now and then.
In the simulator, `a_master_that_can_send_only_small_packets_stands_by_before_a_large_one_is_needed` is expected to fail.
