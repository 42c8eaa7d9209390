# Every node empties its cache, which stalled a busy farm for 16 s

**This bug is open.**

## How it shows

Every node empties its cache, which stalled a busy farm for 16 s, if the store is away for over a second. Restart the store at a quiet time.

## The cause

A node cannot tell a dead store from its own cut link, so it must drop its pages before its lease ends.

The background is in [Hiding the store's restarts, and refusing one that went back in time](hiding-store-restarts.md).

## What was tried

A lease of 4 s rode out 3 s in a trial, but doubled the wait for a killed node.

## The test

[`store-restart-empties-caches`](../tests/bugs/stuck/store-restart-empties-caches.py) is expected to fail.
