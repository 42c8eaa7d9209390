# A saturated farm of 96 nodes went on giving `EIO` after a fault had ended

**This bug is open.**

## How it shows

`audit run any --seed 817691798 --nodes 96 --seconds 600` ran once at c03de01, with 96 nodes and their flat-out load on one machine of 32 cores. **It failed.**

Its first fault froze the store for 12.6 s, 4 s after the load began. From then until the load stopped, eleven minutes later, calls on healthy nodes gave `EIO` in every half minute, usually about one call in a hundred.
Some failed at once. After most of the twelve faults it took 29 to 61 s until a probe had worked on every node, and one node that no fault had struck was fenced for keeping a lock.
Filling the volume did not end in `ENOSPC`, and three nodes did not work while etcd was empty.

None of the four promises was broken. Nothing was lost or stale, the longest wait was 26.4 s, and `fsck` was clean. The errors stopped with the load.

## The cause

It has not been traced. The nodes logged 226,000 times that they were failing a call because [one behind it was out of time](long-queue-outlasts-deadline.md).
By reading, that can keep itself going. A user's jam lasts for as long as calls are failed for that reason (`Jams::note_long_wait`), and a saturated node always has threads in the kernel's queues.
On such a crowded machine they are also [counted less often](crowded-machine-collapses.md), so they can seem older than they are.

It is not known whether a farm with a machine for each node does this, or whether the errors would have ended without the later faults. Runs with 3 to 8 nodes [did not show it](soak-runs.md#at-c03de01).

## What was tried

Nothing yet. Two fixes are left to try: to let a jam end unless some call has really waited long, and to fail a call for another's sake only after a fresh census.

## The test

The command above shows it. It is not part of `make test`, since it takes the whole machine for 13 minutes, and no smaller case has been looked for.
