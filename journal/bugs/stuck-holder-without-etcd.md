+++
status = "fixed"
+++

# A master without etcd could not have a stuck holder fenced

## How it showed

A node kept a lock whose master was cut off from etcd. Everyone who wanted the lock got `EIO`, though the other masters were well.

## The cause

Only a lock's own master sees that a callback is ignored, and it acts by writing the view. Masters have no connections to each other.

## The fix

A master whose blame has lapsed with the member still live asks for relief in its echoes. The members pass that on in their pulses, and another master benches it.
The shard's new master calls the lock back and judges for itself, so nobody is fenced on hearsay.

## The test

`a_master_without_etcd_is_relieved_so_that_a_hung_node_can_be_fenced` in the simulator.

## The cost

The echo and the pulse each have a new field. By reading, the two faults together cost waiters about 15 s, and a master whose write to etcd takes over 1.5 s may be benched for a few seconds.

## What is left

Nothing moves [while etcd has no quorum](dead-master-stays-without-etcd.md).

## Attempts to break it

With two of three masters cut off from etcd, the waiter's write still succeeded, whichever two they were (`so_are_two_in_turn`).
