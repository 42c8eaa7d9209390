# A cached read shows zeros past the end

**This bug is open.**

## How it shows

A cached read shows zeros past the end if this node writes to a file that another has just shortened. Read through a handle that is open for writing too.

## The cause

One page past the new end is still handed out, and a writer on this node raises the kernel's size before the reader has looked at it.

The background is in [Readers of a growing file](readers-of-a-growing-file.md).

## What was tried

Nothing has been tried. That page could be refused with an error.

## The test

None has been written yet. A thread must lose its processor between two steps in the kernel, which the simulator's kernel does not model.
