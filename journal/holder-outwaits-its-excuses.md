# A holder that waited long for a fault elsewhere was fenced

## How it showed

In the simulator a master was away for 90 s while etcd had no quorum. A node's writeback waited for a group's lock there, and another node wanted the file. When the quorum returned, the writer was fenced.

## The cause

Waits for locks, recoveries and long jobs excuse a holder for a minute. That was meant for a cycle of waits, which ends when its calls time out. But [a writeback never gives up](stores-lost-while-masters-away.md).

## The fix

The minute does not run while a master knows that some locks cannot move: a member is dead or silent, a master that has shards is lost, or a flush has stalled (`Evidence::is_held_up`).
A holder must still send its excuses, so one that has none is blamed as soon as before.

## The test

`a_writeback_that_waits_long_for_a_lost_master_does_not_get_its_node_fenced` in the simulator.

## The cost

By reading, a stuck holder with a false excuse keeps it for as long as such a fault lasts, and a minute more.
