+++
status = "fixed"
+++

# A holder that waited long for a fault elsewhere was fenced

## How it showed

By reading. A node's writeback waits for a group's lock that cannot move, as when its master is lost while etcd has no quorum, and another node wants the file. After a minute the writer is blamed, and fenced when that becomes possible.
A script of the simulator that was written for this did not show it, and was dropped.

## The cause

Waits for locks, recoveries and long jobs excuse a holder for a minute. That was meant for a cycle of waits, which ends when its calls time out. But [a writeback never gives up](stores-lost-while-masters-away.md).

## The fix

The minute does not run while a master knows that some locks cannot move: a member is dead or silent, a master that has shards is lost, or a flush has stalled (`Evidence::is_held_up`).
A holder must still send its excuses, so one that has none is blamed as soon as before.

## The test

`excuses_are_needed_and_not_used_up_while_a_fault_holds_other_locks_up` among the tests of the lock protocol, which also shows the blame when the master is not told, and
`a_lost_master_holds_the_farm_up_until_its_shards_have_moved` among the master's.

## The cost

By reading, a stuck holder with a false excuse keeps it for as long as such a fault lasts, and a minute more.
