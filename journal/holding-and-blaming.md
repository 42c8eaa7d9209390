+++
topic = "locks"
+++

# Holding and blaming

Two decisions about time: how long a node may keep a lock that has been called back, and when
keeping it gets the node fenced. Both were reasoned out and are checked by scripts
(`crates/lock/tests/protocol`, e0ff5cc). Their constants have not been tuned against a workload.

## The minimum hold

GFS2 holds for up to 200 ms. With 96 busy nodes that is 19 s a round, and it makes a reader wait
behind a writer that has already finished. With no hold at all, a node that creates files one at a
time pays a flush for each.

"Hold if the lock was used twice" does not work. Under contention the callback arrives with the
grant, so the lock leaves after one use and never shows that it would have had a second. And a
lookup followed by a create is two uses with nothing to come.

So a node remembers each lock's last handoff: what the demote cost, and whether the lock was wanted
again within that same time.

- Callers who are already queued, or who come while it is in use, are admitted for four times that
  cost, and for at least 1 ms. That needs no timer.
- An *idle* lock is kept only if it was wanted straight back last time, and then only for the cost
  of one handoff. A lock that was used once goes at once.
- "Straight back" and the idle wait are both capped at 10 ms. At first they were not, and the audit
  saw directories held for 1 to 2 s under `bounce`. Most of that seems to have been a name recall that
  waited a second, but such a demote also made any caller look busy, and so bought 200 ms of idling.
  The cap's own effect on that workload was not measured.
- The hold is at most 2 s divided by the master's queue, so a round stays far below the deadline.

These rules starved nodes in a busy directory. [bounce-against-defer.md](bounce-against-defer.md) has
why, and what was added to them.

## Blame

The figures below have since changed; see [shortening-the-stall.md](shortening-the-stall.md).

A holder that ignores a callback must be fenced in time for its waiter: 12 s of patience and about
5 s of fencing fit in a 25 s wait. But the holder may itself be waiting, and fencing a healthy node
loses its work.

- *A wait-for graph across masters* would be exact only if nodes could say which task waits for
  what. They cannot, and it needs a protocol between masters. Not built.
- *Excuses*, chosen. A node that is late and has any wait over a second old says so, and patience
  starts again. The end of the chain has nothing to say, and alone runs out. Excuses count for 60 s
  (600 s for a silent disk).

The known weakness: a node that is truly stuck on one lock, and happens to wait for another, is
excused. Its waiters then get errors at 25 s instead of the lock. That is the safer way to be wrong.

Patience is counted in half-second ticks, not read from the clock. Otherwise a master that wakes
from a pause would blame everyone whose answer is still in its sockets.

## Failing at once

After one timeout, further requests for that lock fail at once until it moves. The node has
cancelled its request by then, so it asks the master to say when that happens. Turning later
requests into tries was rejected: on a lock that is busy but moving, a try always fails. Only a wait
of 5 s or more counts, or one impatient caller would make everybody else fail.

## Heat

The first rule was "hot at the second handoff within 2 s". Writing it down showed that readers, one
write, and readers again is two handoffs, which would defer a texture directory for one new file.
So only a writer's request can tip a lock over.
