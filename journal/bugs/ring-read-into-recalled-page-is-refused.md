+++
status = "open"
class = "false-errors"
issue = "**A direct read through an `io_uring` into a shared mapping gives `EAGAIN` or `EBUSY`, or ends short,** if pages of the mapped file that were stored to have lately left the cache, as for another node's read or a second `mmap`. So does an `IORING_OP_READV` of over 1 MiB beside such a mapping. Before Linux 6.16 a writeback is enough. Try it again, or use `pread`."
races = ["ring-read-into-recalled-page-is-refused"]
+++

# A ring's read into a page that was recalled is refused

Found while making the fix that is named below.

It is what [the fix for pages that were only written back](ring-read-into-mapping-is-refused.md) has left.

## The cause

The read's pages may belong to no file any more, so the daemon would have to write the bytes itself. Only the ring's entry says where, and [trusting that overwrote files](ring-read-overwrites-mapped-file.md).
The retained pages would keep most such stores, but other nodes could [see them a second late](late-store-is-merged-late.md). An error is better than that.

For a list, it is left to try to let its entry fit every piece within its length. One that is all private would then clear the read.

[`ring-read-into-recalled-page-is-refused`](../../tests/bugs/wrong/ring-read-into-recalled-page-is-refused.py) shows it.
