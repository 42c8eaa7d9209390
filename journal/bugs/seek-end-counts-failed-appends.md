+++
status = "open"
class = "wrong-data"
issue = "**`SEEK_END` on a busy log can count an append that has failed,** if four in a row fail during that one call. Use `fstat`."
no_test_yet = "It was found by reading. It needs four proposals to fail within one seek, which a script in the simulator could arrange."
+++

# `SEEK_END` can count a failed append

[A host tells readers first](../telling-readers-first.md), and `SEEK_END` returns the kernel's size, so the node asks whether that has come true. After the fourth size in a row that has not, it answers anyway.
[No run has shown it](../checking-told-sizes.md). It is of one kind with [`position-counts-failed-append`](position-counts-failed-append.md): a call that goes by a size that was only told.

**Next:** fail the seek in place of that answer. The same reading found that a host which leaves cleanly within 100 ms of a failed proposal may not take its size back, until the next `stat` or read.
