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
