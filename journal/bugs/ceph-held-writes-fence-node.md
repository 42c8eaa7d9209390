+++
status = "fixed"
+++

# Writes that Ceph holds back get their node fenced

## How it shows

It was found by asking what else could stall one node's renewals, before their limit was [lowered to 6 s](ceph-cut-node-holds-others-18-s.md).

The pool is full and has a snapshot, so writes wait. A program stores to 2,048 scattered pages of a mapping. Its healthy node is fenced because "it cannot reach the disk", and the stores are lost. That breaks P223.

## The cause

Ceph's client lets only 1,024 requests or 100 MiB be open, and the lease's renewals wait behind them. By reading, writes that wait for a frozen OSD do the same.

## The fix

Both limits are off. A node's own limits on a commit already bound what it has open.

## The test

[`ceph-held-writes-fence-node`](../../tests/bugs/stuck/ceph-held-writes-fence-node.py).
