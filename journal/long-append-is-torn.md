# An append of over 1 MiB or 256 segments is torn

**This bug is open.**

## How it shows

An append of over 1 MiB or 256 segments is torn by other nodes' appends. Append less at once, or hold a lock.

## The cause

The kernel sends such a write in pieces, and marks none as the last.

The background is in [What FUSE leaves no way to do](what-fuse-leaves-no-way-to-do.md).

## What was tried

Nothing has been tried. By reading, a piece that would not follow on could be failed, which makes an honest short write.

## The test

[`long-append-is-torn`](../tests/bugs/wrong/long-append-is-torn.py) is expected to fail.
