# `getcwd` keeps a removed or old path

**This bug is open.**

## How it shows

`getcwd` keeps a removed or old path if its node was slow or fenced, or the remover crashed. Call `stat` on `.` first.

## The cause

`getcwd` sends no request, so the remover tells the other nodes. It waits only a second for each.

The background is in [Inodes that are removed but still held](removed-but-still-held.md).

## What was tried

Nothing has been tried. The remover could wait for each node or its fencing.

## The test

[`getcwd-keeps-removed-path`](../tests/bugs/wrong/getcwd-keeps-removed-path.py) is expected to fail.
