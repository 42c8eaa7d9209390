# A wait of 10.9 s, 270 broken connections, an abort of the store and a soak that did not end were each seen once

**This bug is open.**

## How it shows

A wait of 10.9 s, 270 broken connections, an abort of the store and a soak that did not end were each seen once under heavy load. No way round is known.

## The cause

None is traced. They are recorded in [carrying the peak](carrying-the-peak.md), [a thousand nodes](a-thousand-nodes.md) and [changes to tests](changes-to-tests.md#failures-that-were-not-explained).

## What was tried

Nothing has been tried.

## The test

None has been written yet. None of them has been seen a second time, so nobody knows what a test would need.
