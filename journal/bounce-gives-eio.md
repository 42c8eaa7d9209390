# Calls give `EIO`

**This bug is open.**

## How it shows

Calls give `EIO` under `--hot-policy bounce` on 96 nodes. Keep the default policy.

## The cause

A hot lock then visits every node in turn, and a call that needs it several times runs out of its 25 s.

The background is in [A deadline for a whole call](a-deadline-for-a-whole-call.md).

## What was tried

The default policy is the cure. This one is kept for comparisons.

## The test

None has been written yet. It needs 96 nodes under load, for minutes.
