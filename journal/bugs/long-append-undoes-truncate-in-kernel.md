+++
status = "fixed"
+++

# A long append undid another node's truncate in its kernel

A model found it, as a tester of [the fix for torn appends](crash-tears-append-of-one-mib.md), which had caused it. No release had it.

## How it showed

One node appended 1,024 segments while another emptied the file. Both calls returned. The next append raced nothing, and left its position at 1,024,004 in a file of 4 bytes.

## The cause

An append that was written whole no longer kept the file's lock between its pieces. The truncate came between two, and the answers to the later ones raised the kernel's size again.

## The fix

It keeps the lock until its last piece, as in 0.7.0. To review the size after the last piece would leave a time in which both calls have returned and the size is false. That was not built.

## The cost

That of 0.7.0: such an append takes a hot file's lock from the other nodes, and for 2 s if its caller is killed. A task has none.

## The test

[`long-append-undoes-truncate-in-kernel`](../../tests/bugs/wrong/long-append-undoes-truncate-in-kernel.py).
