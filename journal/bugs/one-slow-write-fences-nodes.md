+++
status = "fixed"
+++

# One slow write at the store got half of the nodes fenced

## How it showed

One buffered write on the store's own disk took 8 s, as when a drive retries a sector. Half of the nodes were fenced, and lost their unsynced writes.

## The cause

`Volume::write_part` wrote to the page cache on an event loop. The leases of every node on that loop waited, while those on the other loop were renewed.

## The fix

The write is made on a worker thread, like every other call that can wait for the store's disk.

## The test

`tests/bugs/stuck/one-slow-write-fences-nodes.py`.

## The cost

Each short write takes a trip to another thread. In a trial of the same change on a busy machine, small synced files took 14 to 46% longer,
and cost the store about 90% more processor time.

## Attempts to break it

**The fix caused a bug, which is mended.** The store has 64 workers, and each read that misses its cache takes one. Every lease now queued behind all such reads, so
by reading, two seconds' worth of them would have ended every node's lease. Writes to the page cache now have workers of their own.
`short_writes_pass_while_slow_reads_have_every_worker` failed without that.

By reading, the order of writes is as it was: a preempt still waits for those under way, and a record still enters the log only after its write has returned.

A second reading of the workers for cached writes found nothing.
