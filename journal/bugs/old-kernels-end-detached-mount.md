+++
status = "fixed"
+++

# Before Linux 6.18, a detached mount was ended in order to fail overlapping calls of `syncfs`

## How it showed

It was the price of [an earlier fix](old-kernels-detached-syncfs.md), and an independent reader of the journal found that it had no entry. After a loss, several jobs synced a mount that had left its mount point, and all their later calls failed.

## The cause

The alarm could be opened only through the mount point.

## The fix

It is opened through a copy of some program's descriptor, as in ab14e078. Whoever calls `syncfs` has one. The mount is still ended if that fails, as when every descriptor is on a read-only mount.

## The cost

A search of `/proc` for each alarm on such a mount.

Still open: [before Linux 6.18, a detached mount with only read-only users is still ended](old-kernels-end-read-only-detached-mount.md).

## The test

[`detached.sh`](../../tests/guest/detached.sh), which again allows no dead mount.
