# Calls give `EIO`

**This bug is open.**

## How it shows

Calls give `EIO` if a master dies, or a holder is stuck, while etcd is out of reach. Run three members of etcd.

## The cause

Moving shards and fencing a node both change the view, which etcd holds. A master that cannot reach etcd does not ask another to do so.

The background is in [Who writes the view, and how it spreads](who-writes-the-view.md).

## What was tried

Nothing has been tried.

## The test

[`dead-master-stays-without-etcd`](../tests/bugs/stuck/dead-master-stays-without-etcd.py) is expected to fail.
