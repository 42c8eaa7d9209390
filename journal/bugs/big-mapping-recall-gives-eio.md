+++
status = "fixed"
+++

# One byte written to a large mapped file killed its readers

## How it showed

42 programs on one node mapped a file of 20 GiB, and another node wrote one byte. The write took 17 s. On a busy machine it gave `EIO`, and every reader died of `SIGBUS`.

## The cause

One thread dropped every page from every mapping before the lock moved, and faults waited behind it.

## The fix

The node [keeps its read-only pages](../keeping-a-large-files-pages.md), and the writer takes back only the 64 MiB around its change.

## The test

`big-mapping-recall-gives-eio` maps 1 GiB, and checks that most of it stays cached. With `GIB=20` a write, a store and a punch each took 0.07 s.

## The cost

The first change to each 64 MiB of a large file, after its lock has come, waits for a master.
