+++
status = "fixed"
+++

# A slow data connection, a slow path and a slightly slow master were all kept

## How it showed

One node's data connection was 0.3 s late, or its requests took 1.1 s, or a master was 50 ms late. Each slowed the farm for as long as it lasted.

## The cause

Since [the lease got a connection of its own](busy-store-link-fences-writers.md), only that one was graded. The other two were under fixed limits.

## The fix

- The data's connection is probed twice a second, and graded like any link (`cluster::member::disk_links`). That is done only while it carries under 64 KiB in half a second, since a queue or a loss may otherwise be the node's own doing.
- A renewal is late at half of the lease, not at three quarters. That is where the lease begins to lapse between two renewals.
- A master stands by when most nodes have had its link in doubt for 4 s, and have had no trouble with the judging master's. Doubt begins at 50 ms.

A connection whose probe gets no answer for 2.5 s is replaced, and the data's connection is not judged while the lease's is in trouble too. Otherwise a probe could stay stuck on an idle connection when the others had recovered.

## The test

`tests/bugs/stuck/slow-data-connection-is-kept.py`, and in the simulator `so_does_one_that_is_under_the_limit_and_slower_than_the_others` and the 1.1 s case of `a_node_whose_renewals_all_come_too_late_is_fenced_and_stays_out`.

## The cost

By reading: each node sends two more packets a second to the store, and an idle node makes its data connection anew after an outage of 2.5 s.

## What is left

[Some poor links are still not graded](poor-links-are-not-graded.md).

## Attempts to break it

The scripts about bad, busy and slow links to the store were run five and seven at a time on four cores. Only `bad-store-link-fences-farm` failed, as it once had with the first version of this fix. [The cause is older](loss-leaves-connection-crawling.md), and is mended.
No node was fenced in 24 runs in which all of the store's large packets were lost for 10 or 30 s. The limit of 1 s on renewals has not been tried at the farm's peak.
