+++
status = "fixed"
+++

# `fstat` gave a size of 2^62 after a fencing

## How it showed

A node rejoined with a file open that had been freed meanwhile. From then on `fstat` succeeded, with a size of 2^62.

## The cause

For a freed inode, `show_freed` (`mount/src/session/attributes.rs`) repeats what the kernel has. The supervisor had [hidden the file's end](../telling-readers-of-growth.md), and nothing was left to put it right from.

## The fix

Such an `fstat` gives `EIO`, as a `read` does.

## The test

`fenced-fstat-gives-huge-size` in `tests/bugs/lost`.

## The cost

None.
