+++
status = "open"
class = "false-errors"
issue = "**A node's crash can fail one sync on other nodes though nothing was lost**, if it had a page of that file through a handle for reading and writing, or had written to it in its last 2 s without a sync. Check the file, and sync again."
scripts = ["dead-mapper-fails-others-sync"]
+++

# A dead node's clean pages fail another node's sync

## How it shows

It is the price of [telling other nodes of a loss](sync-hides-other-nodes-loss.md).

## The cause

A store sends no request, so nobody can know whether a dead node's writable page was dirty. A write can also be saved by another file's commit before its node has withdrawn from the record.

## What was tried

A node withdraws at each sync, as its lock leaves, and every 2 s, unless it still has writable pages. A sync of a hot file takes those away.

## The test

[`dead-mapper-fails-others-sync`](../../tests/bugs/wrong/dead-mapper-fails-others-sync.py) is expected to fail.
