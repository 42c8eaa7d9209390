+++
status = "fixed"
+++

# The lease queued behind the node's own data

## How it showed

With no fault but a full link at the store, every node that was writing was fenced, and readers got `EIO` as their leases lapsed.
When the store's link lost large packets, the nodes that worked were fenced, and then those that replayed their journals.

## The cause

A renewal shared its connection with up to 16 MiB of the node's transfers, and the link was graded on that connection. Idle nodes sent only small
packets, which passed at once. So whoever worked stood out.

Reads had a second cause. Read-ahead that had been on its way for a second was dropped as idle, and then fetched again.

## The fix

- A member opens a second handle with the same key, if the disk allows that. It carries the lease and the probes, and the link is graded there.
- The lease is not renewed while the data's connection is down. Otherwise a node that could not replace that one would keep its locks, unable to write back.
- A probe is padded to a full-size packet in both directions, so every node finds a link that loses those. At most three are open at a time.
  With one, the simulator took over 10 s to fence a node that lost a quarter of the store's answers.
- While most members' links to the disk are bad, one that fails to renew gets three times as long.
- A stream is not idle while it has a fetch open.

## The test

`a_node_keeps_its_lease_while_its_data_queues_on_a_full_link` in the simulator, with the new fault `FillDiskLink`. In `tests/bugs/stuck`:
`busy-store-link-fences-writers`, `busy-store-link-fails-reads` and `bad-store-link-fences-farm`. In the second, 480 of the 601 MiB sent are now of use.
`lease-outlives-data-connection` covers the loss of only the data's connection.

## The cost

The store's protocol changed, and has a new option number: update the store and the nodes together. Each node has one more connection to the store.
By reading, each sends and receives two more full-size packets a second, and forty while its link is in doubt.

## What is left

A fault that slows only the data's connection, such as one bad member of a bond, is not graded. If that connection falls silent, it is replaced as before.
On a SAN the lease still shares the node's queue.

## Attempts to break it

These were by reading, and found nothing new. A preempt bars and drains every connection that has the key, and a connection that comes later is refused.
Both handles share what the process has seen of the store, so neither can attach to an older copy than the other has seen.
An idle data connection that has died is found out at its next request, which first sends again what was not yet flushed.
