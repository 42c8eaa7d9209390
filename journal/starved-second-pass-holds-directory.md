# A user holds up a directory on all nodes, 3 s at a time

**This bug is open.**

## How it shows

A user holds up a directory on all nodes, 3 s at a time by starving calls that have had to start over. No way round is known.

## The cause

A call's second pass freezes its directories, so that it cannot lose again. Nothing limits one user's share of such turns.

The background is in [A second pass that cannot lose](a-second-pass-that-cannot-lose.md).

## What was tried

Nothing has been tried. Turns could be rationed by user.

## The test

[`starved-second-pass-holds-directory`](../tests/bugs/users/starved-second-pass-holds-directory.py) is expected to fail. In each of four runs, root's calls on another node waited 3.0 s.
Its daemons lack `CAP_SYS_NICE`. In one run with that capability, [loans of a processor](starved-threads-slow-a-node.md) kept the longest wait to 0.33 s.
