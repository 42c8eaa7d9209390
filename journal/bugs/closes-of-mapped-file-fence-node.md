+++
status = "fixed"
+++

# Many closes of a mapped file got the node fenced

## How it showed

One user wrote 32 MiB through a mapping, and had 400 threads close copies of its descriptor. The node was fenced twice in ten seconds, and another user's write gave `EIO`.

## The cause

[Retaining pages](pinned-page-loses-store.md) brought this bug. Each close or sync compared all of the file's retained pages, in one step of the thread that also renews the lease.

## The fix

A comparison yields after every 32 pages. Larger merges of the same range take turns, and one serves all the calls that came before it began.

## The test

`closes-of-mapped-file-fence-node` failed before the fix. With it, the other user's longest wait was 0.2 s.

## The cost

By reading, a sync may wait for one merge that is under way, and then for its own.

## Attempts to break it

It was only read. No merge was found that waits for a call which is itself waiting for that merge's turn.
