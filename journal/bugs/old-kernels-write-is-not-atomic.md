+++
status = "fixed"
+++

# A write through the cache is not atomic

## How it shows

The simulator's `old-sizes` shows it in about one seed of 1,000. Once another node read a write that had not returned, and changed those bytes, and the write then took effect again.

Twice a program on the writer's node saw the write before it had taken effect, and one of those then saw the old bytes again.

By reading, such a program can also see a write that then fails. Two nodes' overlapping writes can each win on a different page. And a store to a page that a write is filling fails the file's next sync.

## The cause

The kernel [copies the write into its cache](../writing-through-the-cache.md) before it sends the request. If the page is dirty, a recall meanwhile carries the bytes into the file.

## The fix

No release had it. A write now [takes the file's lock](../writing-through-the-cache.md), and puts the size right, before its copy. [A little](old-kernels-write-shows-early.md) is left.
