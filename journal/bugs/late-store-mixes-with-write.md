+++
status = "fixed"
+++

# A store to a pinned page was mixed with a later write, byte by byte

## How it showed

[The outside recorder of the promises](../promise-checks.md) found it. With the seed 78254551, a store to a pinned page replaced another node's later store of a different word, and no call failed.
A script then showed how. A file had `....`, a direct read into its mapping brought `ab..`, and after that had returned another node wrote `..yz` and synced it.
`msync` returned 0, and the file had `abyz`, which nobody wrote. That happened in 30 of 30 trials at c03de01, and in 5 of 5 at b8222f7.

## The cause

Such a store [is merged late](late-store-is-merged-late.md). `LateStore::merge_into` judged each byte by itself, and saw only those that the store had changed.
So a write went unnoticed if in each of those places it had the old byte or the store's. That the recorded run went this way fits its values, but was not traced.

## The fix

A store is taken to cover all of its page from the first sector of 512 bytes that it changed to the last (`cache::late_store`), since a direct read fills whole sectors in a row.
If any byte there is not as it was written back, nothing is merged, and the next sync gives `EIO`. That holds even for a byte that now has the store's own value, unless the file has the whole store already.

Two kinds of byte do not count, unless the store changed them:

- Those past the file's end when the page was filled, so that a header is kept beside appends. The length of the write-back does not give that end, since the kernel's size can be too great for a moment.
- Those that the daemon itself has written for a read into the mapping, or that a punch has wiped.

Comparing the whole page would drop a store beside a write that has nothing to do with it, which `long-pin-loses-store` forbids.

## The cost

A late store is now dropped, and its sync fails, if anything else has changed one of those sectors, [even if the two had no byte in common](overwritten-late-store-gives-eio.md). It used to be kept.
By reading, that meets small writes through `/proc/PID/mem`, and direct reads into buffers that are not aligned to a sector. The other change can come from the same node.
The daemon keeps one more number for each mappable file. No format or protocol changed, and speed was not measured.

## The test

[`late-store-mixes-with-write`](../../tests/bugs/lost/late-store-mixes-with-write.py) has three kinds of later write, and all nine of its trials failed before the fix. It also wants a store kept beside a write to the next sector, and beside an append.
The unit tests of `cache::late_store` and `cache::retained` pin the edges. [Two older tests changed](../changes-to-tests.md#late-stores-are-judged-by-sectors).

## What is left

A write that left all of the store's sectors as they had been [was still undone](late-store-undoes-synced-change.md). The cure for that has replaced the judging by sectors.
