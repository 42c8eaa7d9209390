+++
topic = "locks"
+++

# Record locks only rise at the master

## The problem

`fcntl` and `flock` locks have to survive a master's death, and be freed after a node's. They travel
in the glocks' sessions and reports, so the drivers needed no second recovery (3065a3f). But that
recovery rests on a node never believing in more than its master has on record, and POSIX breaks
this in two ways. Both were found on paper.

1. One `F_SETLK` can take new bytes and downgrade others. If the master did both, gave the freed
   bytes to a reader, and died before its answer arrived, the first node would report a write lock
   that overlaps the reader's.
2. One thread can unlock while another's grant, for the same owner, is on the wire. The master then
   frees bytes that the node is about to believe it holds.

## Options

None but the last was built or measured.

- *Cache them under a glock on the file, and hand the table round.* The table would die with
  whichever node had it.
- *Treat a crossed grant as "set, then unlock".* That is right for an unlock, but wrong for the undo
  of an interrupted wait, which would silently take another thread's lock.
- *The master only raises; only the node lowers.* A downgrade is a raise and then a lowering, so it
  costs two round trips. A grant that crossed a lowering is discarded and asked for again.

The last has a bonus. An interrupt needs no answer from the master: the node withdraws the request
and restates what it holds in that range, which undoes the grant if there was one. So a process
that waits for a lock can be killed even while no master is reachable.

## A mistake

A waiting set had no deadline at all. With every master away, the audit saw one wait 38 s for a lock
that was free. Now it has the usual deadline until a master says that it is queued behind an owner.

## Limits

Deadlocks are [found among processes](bugs/fcntl-deadlock-of-two-files.md), and [not among descriptions](bugs/description-lock-gives-edeadlk.md), as on Linux. Record locks are
bounded by [each user's allowance](bounding-record-locks.md) on a node, and by [a share of each master's memory](bounding-record-locks.md#a-share-of-each-master).
