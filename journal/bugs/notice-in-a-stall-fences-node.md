+++
status = "fixed"
+++

# A short pause while the disk's flushes stalled got a node fenced

## How it showed

On a busy machine, [`punch-holds-up-writeback`](punch-holds-up-writeback.md) once had an idle node fenced 8 s into a stall of the disk's flushes, because "it cannot reach the disk, though others can".
That run's logs were not kept. Pausing a node for 3 s during such a stall gives the same fencing.

## The cause

A node that is silent for 2 s is served a notice, which it must take down with a forced write. Its renewal waited for that write, and so for the stall. The other nodes' renewals are not forced, and went on.

## The fix

The write is left to go on, and the node goes on renewing (`cluster::member::lease`). Those renewals show the masters that it has the disk. They do not extend its lease until the notice is durably down.

## The test

`a_node_that_cannot_take_its_notice_down_while_flushes_stall_is_not_fenced` in the simulator's scripts.

## The cost

By reading: if taking a notice down takes over half a second, the lease comes back up to half a second later than it did. Such a node still holds and fails its calls until the stall ends.

## Attempts to break it

With the renewal made to wait for the notice again, the simulator's script fails, because the healthy node is fenced.
