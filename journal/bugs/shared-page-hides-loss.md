+++
status = "limit"
class = "lost-data"
issue = "**An `msync` of part of a file does not report a dead node's changes, if this node has stored to each of those pages too.** Sync the whole file, or hold a lock on it to be killed instead."
scripts = ["shared-page-hides-loss"]
+++

# An `msync` of a job's own pages hides another node's loss in them

## How it shows

It is what [the fix for a partial `msync`](tile-mapper-misses-loss.md) has left. Two nodes store to one page, and the first crashes. The second's `msync` of that page gives 0. The loss stays in the record for any other sync.

## The cause

These are exactly the calls of two render jobs whose tiles meet in a page, and P17 promises the survivor no error. Nothing in them tells a tile from a shared counter.

## What was tried

Nothing can keep both promises for the same calls. P17 was kept, since otherwise one crash would end jobs on every frame that the dead node was painting.

The other choice was then built, in 5b652e89, and reverted: [every sync is told of a dead node's possible loss](../closing-commits.md#the-options). This script passed.
But with a node killed under the main job on 8 nodes, healthy nodes' jobs failed in 1 of 6 runs, against 0 of 6.

## Why it is a limit

A store sends no request, so nobody can know whether a dead node's page was dirty. Such an `msync` must either give 0 after a loss, or fail when its own bytes are safe. The second stops the main job at each crash.

No confirmed data is lost, and no other node had seen the store. The bytes and the 0 are what ext4 and XFS give after a crash, but there the mapping would have to be new, so that is not counted as the same case.

## The test

[`shared-page-hides-loss`](../../tests/bugs/lost/shared-page-hides-loss.py) is expected to fail.
