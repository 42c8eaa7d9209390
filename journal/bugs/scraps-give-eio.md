+++
status = "fixed"
+++

# An allocation on a full volume gave `EIO` in place of `ENOSPC`

## How it showed

In [a check of the promises](../promise-checks.md), a large `fallocate` on a full volume gave `EIO` after 25 s, while other programs were deleting small files.

## The cause

`ENOSPC` came only from a search for room that found nothing. While others delete, each search finds a scrap, so the call went on until its time was up.

## The fix

Once an allocation has lasted 7 s, the volume's usage shows all that other nodes had freed before it began. From then on it fails with `ENOSPC` if the hole that it is filling is larger than the free space and all that the nodes are still freeing.

## The test

`tests/bugs/wrong/scraps-give-eio.py`.

## The cost

By reading, an allocation that has lasted that long reads the slots' counters now and then.

## What is left

The node's other writers still queue behind its searches for those 7 s. An allocation that would just fit, but only in scraps, can still run out of time. See [the open bug](full-volume-gives-eio.md).

## Attempts to break it

**The fix gave a false `ENOSPC`.** With the store 4 ms late, one node deleted 7 GiB from a volume of 8, and another then asked for 3. It was refused after 7.0 s, where it had succeeded after 10.2 s before the fix.
The usage shows blocks only once they have been freed, which for a large file takes long. But each slot's inode also counts the blocks that it has yet to free, so the check now adds those.
The test is `a_long_allocation_counts_on_what_another_node_is_still_freeing`, in the simulator's `slow_disks.rs`.

The 7 s stay. They refuse nothing by themselves, and only keep the counters from being believed while they may be too old. Doing without them would need a message to every node at each step.

A second look at that change, by reading only, found no loss or hang. It can only put a refusal off. If others take the freed blocks first, the call may still end in `EIO` at its deadline.
