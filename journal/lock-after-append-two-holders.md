# A lock from `SEEK_CUR`, as `lockf` takes, covers the wrong bytes

**This bug is open.**

## How it shows

A lock from `SEEK_CUR`, as `lockf` takes, covers the wrong bytes after an append that followed another node's. Count from `SEEK_SET`.

## The cause

The kernel counts from the file position, which [is wrong after such an append](append-position-is-wrong.md).

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

Making every handle a watcher ended it for appends that do not race, in a trial. For the others, such a lock would have to be refused.

## The test

[`lock-after-append-two-holders`](../tests/bugs/lost/lock-after-append-two-holders.py) is expected to fail.
