+++
status = "fixed"
+++

# A node whose flushes alone stalled was never fenced

## How it showed

In the simulator the disk kept back one node's flushes, and served its renewals and everybody else. Another node's write to a file that it had changed got `EIO`, for as long as that lasted.

## The cause

[A stalled flush excuses a holder](stalled-flushes-fence-holder.md) without limit, since fencing frees nothing when no replay can flush. Nothing checked that the others' flushes had stalled too.

## The fix

A node that has been called back for a second, or has waited that long for the disk, sends a test flush (`cluster::member::flushes`). It reports a stall when three later reads on the same connection have been answered promptly.
A flush that only queues behind the node's own data holds those reads up too, and so is no stall.

While any node reports one, the masters have all nodes flush twice a second. They use the lease's connection, and only when a renewal has given it something new to make durable.
The node is fenced when two thirds of the others have completed flush after flush through 2 s of its stall. Silence proves nothing, so a stall of the whole disk fences nobody.
The store makes writes durable in order, so a node cannot stand out there by having written more. The fenced node joins again only when a flush has succeeded.

## The test

`a_node_whose_flushes_alone_stall_is_fenced_and_stays_out` in the simulator. `nobody_is_when_all_flushes_stall_again_and_again` guards the other side.

## The cost

The pulse and the echo have new fields. By reading, while a flush takes over 2.5 s, every node makes up to two more flushes a second.

## Attempts to break it

Stopping all of the store's writes, and not only its log, [got a healthy node fenced](frozen-store-disk-fences-writer.md). That is mended.
