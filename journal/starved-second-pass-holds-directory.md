# A user holds up a directory on all nodes, 3 s at a time

**This bug is open.**

## How it shows

A user holds up a directory on all nodes, 3 s at a time by starving calls that have had to start over. No way round is known.

## The cause

A call's second pass freezes its directories, so that it cannot lose again. Nothing limits one user's share of such turns. This is by reasoning.

The background is in [A second pass that cannot lose](a-second-pass-that-cannot-lose.md).

## What was tried

Nothing has been tried. Turns could be rationed by user.

## The test

None has been written yet. A call must lose a race for a name, and then get no processor until its second pass.
