+++
status = "open"
class = "false-errors"
issue = "**A direct read through an `io_uring` into a shared mapping gives `EAGAIN` or `EBUSY`, or ends short,** if the mapped file has just been written back. Try it again, or use `pread`."
races = ["ring-read-into-mapping-is-refused"]
+++

# A ring's read into a mapping is refused

This is the cost of [a fix](ring-read-overwrites-mapped-file.md). The read's pages may have left the cache, so the daemon would have to write the bytes to the mapped file itself. Only the ring's entry says where, and that may be an earlier read's.

The retained pages would keep such a store, but other nodes could [see it a second late](late-store-is-merged-late.md). An error is better than that.

A first fix always gave `EAGAIN`. Linux 7.3 repeats such a read by itself, so beside steady writebacks it had not ended after six minutes. The third refusal in a row is now `EBUSY`.

[`ring-read-into-mapping-is-refused`](../../tests/bugs/wrong/ring-read-into-mapping-is-refused.py) shows it.
