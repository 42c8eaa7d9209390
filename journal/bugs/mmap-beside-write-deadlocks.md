+++
status = "fixed"
+++

# An `mmap` that deadlocked with a write

## How it showed

One thread mapped a file while another wrote to it. Both hung until the program was killed, and so did other programs' syncs of that file.

## The cause

We asked the kernel to let direct writes to one file run in parallel. An `mmap` then waits for those writes while it holds the lock on its address space,
and a write needs that lock to fault its buffer in.

## The fix

We no longer ask for parallel writes, and the simulator's kernel no longer has them.

## The test

`tests/bugs/stuck/mmap-beside-write-deadlocks.py`.

## The cost

A node's writes to one file take turns. Measured on a busy machine, in a trial of this change: eight writers of one file fell from about 68,000 overwrites a second to 12,000,
and sixteen on two nodes from 18,000 to 5,000. Appends, writes that extend a file and writes to different files are as they were.
