+++
status = "open"
class = "hangs"
issue = "**Stores to a mapped file are about 20 times slower when many nodes paint neighbouring tiles at the same moment.** Hand out tiles so that neighbours are painted at different times."
scripts = ["crowded-tiles-fight-for-pages"]
+++

# Tiles that are painted at once fight for pages

## How it shows

In `bench render` on 96 nodes, a tile's stores take 97 ms in place of 4, and a task makes 124 lock requests in place of 28.

## The cause

Tiles share only their edge pages, but a fault takes three spans, and a claim 16 pages. So each painter meets about eight others, and all go page by page. Which step costs the time was not traced.
[The journal](../a-frame-painted-at-once.md) has the cures that were tried, and what to try next.

## The test

[The script](../../tests/bugs/hangs/crowded-tiles-fight-for-pages.py) counts the lock requests for 64 tiles on four nodes, painted in turn and then sixteen at once.
