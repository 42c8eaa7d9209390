# `statfs` is up to 3 s late, and briefly counts a deleted, open file as free

**This bug is open.**

## How it shows

`statfs` is up to 3 s late, and briefly counts a deleted, open file as free when other nodes make the changes. Wait 3 s.

## The cause

It adds up what each slot has written to the disk, and asks no other node. GFS2's is 30 s late.

The background is in [Cutting whole branches](cutting-whole-branches.md).

## What was tried

Asking every node would cure it, but has not been tried.

## The test

[`statfs-is-late`](../tests/bugs/wrong/statfs-is-late.py) is expected to fail.
