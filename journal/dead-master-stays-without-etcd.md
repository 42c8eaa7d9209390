# Calls give `EIO`

**This bug is open.**

## How it shows

Calls give `EIO` if a master dies, or a holder is stuck, while etcd has no quorum. Run three members of etcd.

## The cause

Moving shards and fencing a node both change the view, which etcd holds.

The background is in [Who writes the view, and how it spreads](who-writes-the-view.md).

## What was tried

A master that alone cannot reach etcd now [asks to be relieved](stuck-holder-without-etcd.md). Nothing has been tried for the loss of the quorum, where no view can be agreed.

## The test

[`dead-master-stays-without-etcd`](../tests/bugs/stuck/dead-master-stays-without-etcd.py) is expected to fail.
