+++
status = "open"
class = "hangs"
issue = "**Stores to a mapped file are about three times slower when many nodes paint neighbouring tiles at the same moment.** Hand out tiles so that neighbours are painted at different times."
scripts = ["crowded-tiles-fight-for-pages"]
+++

# Tiles that are painted at once fight for pages

## How it shows

A model found it, by timing. With 0.7.0, in `bench render` on 96 nodes, a tile's stores took 97 ms in place of 4, and a task made 124 lock requests in place of 28.

## The cause

Tiles share only their edge pages, but a fault takes three spans, and a claim 16 pages. So each painter meets about eight others, and all go page by page.
Those guesses fought: two requests in three were refused, and claims took pages that were in use.

## What was tried

[Six early cures](../a-frame-painted-at-once.md) gained little. [Runs of pages](../runs-of-pages.md) ended the fight: among 16 nodes, a tile takes 33 requests in place of 151, and 16 ms in place of 23.
In turn it takes 3, and 5 ms. What is left is one lock for each page of a run. Only locks on ranges would end that, and they have not been built.

## The test

[The script](../../tests/bugs/hangs/crowded-tiles-fight-for-pages.py) counts the lock requests for 64 tiles on four nodes, painted in turn and then sixteen at once. It is still expected to fail, with 191 and 2,202 requests. With 0.7.0 the second figure was over 4,000.
[`task-counts-rise`](../../tests/bugs/stuck/task-counts-rise.py) guards the gain.
