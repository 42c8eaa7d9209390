# `getcwd` gives `ENOENT` or tildes, and mounts beneath a directory are detached

**This bug is open.**

## How it shows

`getcwd` gives `ENOENT` or tildes, and mounts beneath a directory are detached in some races with another node's move of it. Do not mount on directories that move.

## The cause

A moved directory's entry is normally renamed in the kernel. In six cases it is discarded and brought back, as when three directories take each other's names. Four failures of the races are not traced.

The background is in [Directories that move](directories-that-move.md).

## What was tried

No cure is known for those cases.

## The test

[`getcwd-fails-beside-moves`](../tests/bugs/wrong/getcwd-fails-beside-moves.py) is expected to fail.
