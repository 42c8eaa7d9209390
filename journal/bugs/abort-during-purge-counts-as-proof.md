+++
status = "fixed"
+++

# A purge of an aborted mount counted as proof

## How it showed

A second reader found it. A node was cut off, and root aborted its mount before the supervisor had emptied the cache. The node was fenced, logged `dropped every cache`, and joined again with its old lineage.
So the fence agent's run was ended, the locks moved, and a mapping still showed the old data after another node's write had returned.

## The cause

The daemon learnt of an abort only when one of its own reads or notifications failed. While the supervisor covers, it makes neither.

## The fix

It asks the kernel once, after the purge that follows a fencing. If the connection has ended, the node fails, and its machine loses its power.

## The test

[`abort-during-purge-counts-as-proof`](../../tests/bugs/lost/abort-during-purge-counts-as-proof.py). Its second case, in which the node is asked for the lock before it is fenced, was right already.
