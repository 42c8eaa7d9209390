+++
status = "open"
class = "lost-data"
issue = "**A program that maps a file and locks nothing goes on after another node's stores to it are lost**, and its `msync` of part of the file gives 0. Sync the whole file, or hold a lock on it to be killed instead."
scripts = ["tile-mapper-misses-loss"]
+++

# A mapper with no lock is not stopped, and a partial `msync` does not tell it

## How it shows

It is what the fixes for [LMDB](lmdb-loses-synced-commits.md) and for [`fsync`](sync-hides-other-nodes-loss.md) have left.

## The cause

This is how a render job writes its tile, and P17 promises it no error when another node dies. The record does not say which pages the dead node had.

## What was tried

To know the pages would not be enough: neighbouring tiles share one, and a fault brings in 64. The two promises conflict, and P17 was kept for this case. Nothing else was built.

## The test

[`tile-mapper-misses-loss`](../../tests/bugs/lost/tile-mapper-misses-loss.py) is expected to fail.
