# Filling the volume gave other nodes `EIO` and `SIGBUS`

**This bug is open.**

## How it shows

Filling the volume gave other nodes `EIO` and `SIGBUS` on an overloaded farm. Heed the warning of `status` at 95%.

## The cause

It is not traced. It was seen in the soak, with 96 nodes on 8 cores and the seed 1050396809.

The background is in [The soak runs](soak-runs.md).

## What was tried

Nothing has been tried.

## The test

None has been written yet. It needs 96 nodes on overloaded processors, for minutes.
