+++
status = "fixed"
+++

# `format --force` could take the ledger back, so that nodes refused the new volume as old

## How it showed

It was a lead from reading, and a second reader's script showed it. On a device that only an agent fences, a node tried to mount just as a forced format began. It joined, saw the format's claim, and left.
After the format every mount ended with "its ledger is at 7, but the cluster has seen 9". Nothing was lost, but etcd had to be emptied.

## The cause

The format kept the ledger by reading it, erasing it with the rest, and writing it back last. That undid the node's two records. A format that was killed in between lost the ledger on any disk.

## The fix

The format no longer erases a ledger that it keeps, and so has nothing to write back.

## The cost

The writing back also renewed any sector of the ledger that had rotted in the block store. Now `fsck` still reports it after a format, and a repair mends it.

## The test

[`format-takes-ledger-back`](../../tests/bugs/wrong/format-takes-ledger-back.py).
