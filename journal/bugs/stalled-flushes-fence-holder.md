+++
status = "fixed"
+++

# A disk that completed no flush for ten minutes got a holder fenced

## How it showed

In the simulator, the disk renewed leases and completed no flush for 700 s, while one node wanted a lock under which another had written. The writer was fenced, and lost its unsynced data.

## The cause

A wait for the disk excused a late demote for ten minutes at most. [That clock stood still](long-outage-fences-holder.md) only while no member could renew its lease.

## The fix

A holder that has its lease, and whose test flush has been open for a second, pleads `Blocked::Flush`. While it does, its time stands still.
If the fault is the disk's, fencing it would free nothing, since a replay needs a flush too.

## The test

`nor_does_a_disk_that_renews_leases_and_completes_no_flush` in the simulator.

## The cost

The lock protocol has one more excuse. It also covered for [a node whose flushes alone stalled](own-flushes-stall.md), which is fixed.

## Attempts to break it

At first the excuse started the holder's time afresh. So one flush of a second in each minute lifted the limit on every other excuse, and a stuck holder on a busy disk would never have been fenced.
Now it only stops the clock (`a_stalled_flush_stops_the_clock_and_does_not_set_it_back` among the tests of the lock protocol).

A second look, by reading only, found no loss. An excuse stops the clock for 1.5 s, and does not add up.
