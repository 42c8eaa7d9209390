# A cached read shows zeros in place of an append

**This bug is open.**

## How it shows

A cached read shows zeros in place of an append if its thread gets no processor for 3 s at one point in the kernel. Read through a handle that is open for writing too.

## The cause

The kernel takes a page before it looks at the size. The daemon waits for the readers that it knows before it raises a size, but gives up after 3 s.

The background is in [Readers of a growing file](readers-of-a-growing-file.md).

## What was tried

Waiting for every runnable thread, and failing the growth in place of giving up, would cure it. That was turned down for its cost.

## The test

None has been written yet. A thread must lose its processor between two steps in the kernel, which the simulator's kernel does not model.
