# A starved reader slows a log's appends on all nodes

**This bug is open.**

## How it shows

A starved reader slows a log's appends on all nodes by up to 1 s. If the daemon may not lend it a processor, they wait until it has run, or give `EIO` after 25 s. Leave the daemon `CAP_SYS_NICE`.

## The cause

Each growth waits until the file's readers have run, since they could otherwise see zeros.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

Loans of a processor cut the longest wait from 15 s to about 1 s. Giving up on a reader after 3 s [showed it zeros](starved-reader-sees-zeros.md). A full cure would take the page cache away from such readers.

## The test

[`starved-reader-holds-up-appends`](../tests/bugs/users/starved-reader-holds-up-appends.py) is expected to fail.
