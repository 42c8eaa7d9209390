# A write to a hot file takes effect after it has given `EIO`

**This bug is open.**

## How it shows

A write to a hot file takes effect after it has given `EIO` when its host can be reached again. Read the file before writing it again.

## The cause

The write stays in the node's outbox, since the host may have it already. By reading it overwrites nothing newer: the outbox keeps its order, and no page's lock moves until that has drained.

The background is in [Changes that land twice, late, or in the wrong place](changes-that-land-twice-or-late.md).

## What was tried

Nothing has been built. Taking the write out of the outbox would not be enough, since the script's append is already on its way, and the sender cannot reach the host to withdraw it.
The host would have to refuse work that comes after its caller's deadline. That needs the deadline in the host's own clock, which the sender could work out from the host's earlier answers.

## The test

[`failed-write-lands-later`](../tests/bugs/wrong/failed-write-lands-later.py) is expected to fail.
