# The file position is wrong after an append

**This bug is open.**

## How it shows

The file position is wrong after an append that followed another node's. Open with `O_RDWR`, which helps unless appends race.

## The cause

The kernel fixes the position from its own size before it asks, and the reply carries only a length. A handle that cannot read is not told of growth.

The background is in [What FUSE leaves no way to do](what-fuse-leaves-no-way-to-do.md).

## What was tried

In a trial, telling every handle of growth made all positions right for appends that take turns, and halved four nodes' appends. For appends that race, FUSE leaves no cure.

## The test

[`append-position-is-wrong`](../tests/bugs/wrong/append-position-is-wrong.py) is expected to fail.
