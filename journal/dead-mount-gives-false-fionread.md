# `FIONREAD` gives zero or less on a dead mount

**This bug is open.**

## How it shows

Once a node's daemon has died, `FIONREAD` on a file that is still open there gives minus the handle's position. [A check of the promises](promise-checks.md) met it twice, with the seeds
18721912 and 18721919: after a daemon was killed with its supervisor, and after a supervisor was killed alone. Other calls on such a file give `ENOTCONN`.

## The cause

The kernel answers `FIONREAD` from its own size, and sends no request. A dead node's ends are [hidden](telling-readers-of-growth.md) behind a size of 2^62, so that `sendfile` cannot stop at an old one.
The answer is an `int`, which keeps none of that. A later check got zero from live nodes too, which fits the same cause: from one that had no lease (seed 54642672),
and from a fenced one within 2 ms of its first answer after rejoining (seed 54642656).

## What was tried

No cure has been tried. The kernel cannot be made to fail this call, so any size that it is left with gives some number.

## The test

[`dead-mount-gives-false-fionread`](../tests/bugs/wrong/dead-mount-gives-false-fionread.py) is expected to fail.
