# A store to a pinned page is seen a second late, can win over a later write of the old bytes, or fails a sync though it was kept

**This bug is open.**

## How it shows

A store to a pinned page is seen a second late, can win over a later write of the old bytes, or fails a sync though it was kept, after a direct read into a mapping. Read into a private buffer.

## The cause

Such a store is found by comparing a retained page with what was written back, at a sync or once a second. Past a limit of 4 to 64 MiB, the pages are given up and the next sync fails. All but the stale read is by reading.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

Nothing has been tried.

## The test

[`late-store-is-merged-late`](../tests/bugs/lost/late-store-is-merged-late.py) is expected to fail. It shows the stale read, which [an outside recorder](promise-checks.md) has seen too.
