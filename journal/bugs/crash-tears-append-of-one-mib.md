+++
status = "fixed"
+++

# A crash tore an append of 1 MiB

A model found it, as a tester of 0.7.0.

## How it showed

After a crash, a file kept its last record but for 4 to 8 KiB, and another node's record followed. With `writev` of many segments, much more was missing.

## The cause

The kernel sends such a call in pieces. The lock was kept between them, but each was a transaction, and a commit could fall between two.

## The fix

**An append of up to 1 MiB is written whole with its first piece.** The daemon copies the rest from the waiting caller, and only acknowledges the later pieces. Nothing is held back, so a caller that is killed leaves a whole record, and its handle sound.

It goes piece by piece, as before, if the buffer cannot be read within 2 s, if `RLIMIT_FSIZE` cuts the call, or if it comes from a ring or is one of several in an `io_submit`. A crash can still tear those, and [that is listed](crash-tears-asynchronous-append.md).

## The cost

Nothing for an append of one piece, and so nothing for a task. A longer one costs a copy of its buffer, two reads of `/proc` and a raise of the kernel's size.
See [the options](../what-close-and-appends-confirm.md#whole-appends).

## The tests

[`crash-tears-append-of-one-mib`](../../tests/bugs/wrong/crash-tears-append-of-one-mib.py). [`whole-append-exceeds-its-call`](../../tests/bugs/wrong/whole-append-exceeds-its-call.py) guards the fix's own edges, and passes on 0.7.0 too.

A second model attacked it with random segments from three nodes, shared handles, kills, signals, other namespaces, truncates and a full share. It found and fixed [a false count](refused-piece-doubles-append.md), [memory without a bound](long-append-passes-users-share.md) and [a false position](long-append-undoes-truncate-in-kernel.md).
