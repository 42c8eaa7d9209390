+++
status = "fixed"
+++

# A `link` that found its file without a name

## How it showed

A `link` gave `ENOENT` for a file that had a name throughout, while another program was removing a second name of it. The simulator found it, in `names`. On a real mount it took about a hundred links.

## The cause

A `stat` or a lookup was answered with the new link count before the remover's thread had run. The kernel then subtracted one more, and it refuses to link a file whose count is zero.
We put the count right afterwards, but a `link` that was already waiting for the file's lock came first.

## The fix

From when a removal comes until its caller has run, the kernel is made to drop every reply that carries that inode's count. A `stat` still shows what it was sent.

## The test

`tests/bugs/wrong/link-beside-unlink-gives-enoent.py`.

## The cost

By reading: the kernel caches no attributes of a file while one of its names is being removed.

## What is left

[A count that was too low to begin with](link-count-too-low.md) needed a fix of its own.

## Attempts to break it

Six programs on two nodes linked and unlinked one file for 10 s, half of them removing their links through the other node. None of 1,590 calls failed, and every node had the right count.
