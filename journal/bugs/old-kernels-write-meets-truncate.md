+++
status = "fixed"
+++

# A write through the cache meets a truncate

## How it shows

In 2 of 2,348 seeds of `old-sizes`, a read or a truncate failed after 25 s. Nobody was fenced.

## The cause

From the traces, and not proved: the kernel's size must be lowered while [such a write](../writing-through-the-cache.md) is under way. In one seed our cut waited for the page that the writer had locked.
In the other a fill waited for a cut, which the kernel ignored again and again. It does so during a write that extends the file, and that write may be waiting for the fill's page.

## The fix

No release had it. A write now [takes the file's lock](../writing-through-the-cache.md), and puts the size right, before its copy. [A little](old-kernels-write-shows-early.md) is left.
