# A `chown` takes effect, and gives `EIO` after 25 s

**This bug is open.**

## How it shows

A `chown` takes effect, and gives `EIO` after 25 s, if a node hangs but keeps its lease and holds up no lock. Fence that node.

## The cause

A new owner is announced to every node that has the inode, and only a late demote gets a node fenced.

The background is in [Late replies and old modes](late-replies-and-old-modes.md).

## What was tried

Nothing has been tried. It could be blamed as for a demote.

## The test

[`hung-node-holds-up-chown`](../tests/bugs/stuck/hung-node-holds-up-chown.py) is expected to fail, though it may pass by chance. It stops a daemon's blocking threads with `ptrace`.
