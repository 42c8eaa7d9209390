+++
status = "fixed"
+++

# `scrub` missed rot behind the block store's cache

A model found it, as a tester of 0.7.0.

## How it showed

The store's disk spoiled a block that its host had in memory. `scrub` exited with 0, and after a reboot the file gave `EIO`.

## The cause

A scrub made ordinary reads, which the store answers from its host's page cache.

## The fix

A scrub's reads have a flag (`OnRot::Seek`), for which the store reads the data and its own sums with `O_DIRECT`. The flag is two old ones together, so an old store takes it for an ordinary read. An upgrade restarts the store before the nodes.

Nothing was tried against the caches inside Ceph's OSDs or an array. Those have scrubs of their own. A second model read the change, and listed [what stays](scrub-believes-other-caches.md).

## The cost

Nothing in a task. A scrub makes two direct reads for each run of blocks, and the store keeps one more descriptor for each PiB. It was not timed.

## The test

[`scrub-misses-rot-behind-stores-cache`](../../tests/bugs/wrong/scrub-misses-rot-behind-stores-cache.py) fails without the fix.
