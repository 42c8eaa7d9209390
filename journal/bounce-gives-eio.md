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

[`bounce-gives-eio`](../tests/bugs/wrong/bounce-gives-eio.py) is expected to fail, though it may pass by chance. It has 16 nodes, and the store's answers are 0.1 s late.
Under the default policy, no call of the same load took over 2.1 s.
