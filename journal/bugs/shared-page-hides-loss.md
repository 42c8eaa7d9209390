+++
status = "open"
class = "lost-data"
issue = "**An `msync` of part of a file does not report a dead node's changes, if this node has stored to each of those pages too.** Sync the whole file, or hold a lock on it to be killed instead."
scripts = ["shared-page-hides-loss"]
+++

# An `msync` of a job's own pages hides another node's loss in them

Found while making the fix that is named below.

## How it shows

It is what [the fix for a partial `msync`](tile-mapper-misses-loss.md) has left. Two nodes store to one page, and the first crashes. The second's `msync` of that page gives 0. The loss stays in the record for any other sync.

## The cause

These are exactly the calls of two render jobs whose tiles meet in a page, and P17 promises the survivor no error. Nothing in them tells a tile from a shared counter.

## What was tried

Nothing can keep both promises for the same calls. P17 was kept, since otherwise one crash would end jobs on every frame that the dead node was painting.

## The test

[`shared-page-hides-loss`](../../tests/bugs/lost/shared-page-hides-loss.py) is expected to fail.
