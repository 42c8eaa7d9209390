+++
status = "fixed"
+++

# A ring's read into a mapping is refused

Found while making the fix that is named below.

This is the cost of [a fix](ring-read-overwrites-mapped-file.md).

## The cause

The read's pages may have left the cache, so the daemon would have to write the bytes to the mapped file itself. Only the ring's entry says where, and that may be an earlier read's.

The retained pages would keep such a store, but other nodes could [see it a second late](late-store-is-merged-late.md). An error is better than that.

A first fix always gave `EAGAIN`. Linux 7.3 repeats such a read by itself, so beside steady writebacks it had not ended after six minutes. The third refusal in a row is now `EBUSY`.

## The fix

A writeback alone no longer refuses the read. If each of the file's retained pages still has its lock, and has been neither filled again nor changed, the bytes land in a page that is cached, or that its next user merges first (`pages::direct_reads`).

Still open: [a page that has been recalled](ring-read-into-recalled-page-is-refused.md).

## The cost

None is known, and none was measured.

## The test

[`ring-read-into-mapping-is-refused`](../../tests/bugs/wrong/ring-read-into-mapping-is-refused.py), which now also checks the bytes.
