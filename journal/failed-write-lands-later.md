# A write to a hot file takes effect after it has given `EIO`

**This bug is open.**

## How it shows

A write to a hot file takes effect after it has given `EIO` when its host can be reached again. Read the file before writing it again.

## The cause

The write stays in the node's outbox, since the host may have it already. By reading it overwrites nothing newer: the outbox keeps its order, and no page's lock moves until that has drained.

The background is in [Changes that land twice, late, or in the wrong place](changes-that-land-twice-or-late.md).

## What was tried

Nothing has been tried.

## The test

[`failed-write-lands-later`](../tests/bugs/wrong/failed-write-lands-later.py) is expected to fail.
