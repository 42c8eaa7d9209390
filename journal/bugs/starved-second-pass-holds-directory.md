+++
status = "open"
class = "users"
issue = "**A user holds up a directory on all nodes, 3 s at a time** by starving calls that have had to start over, if no loan of a processor reaches them. Let every cgroup use real time."
races = ["starved-second-pass-holds-directory"]
+++

# A user holds up a directory on all nodes, 3 s at a time

## How it shows

A user holds up a directory on all nodes, 3 s at a time by starving calls that have had to start over, if no loan of a processor reaches them. Let every cgroup use real time.

## The cause

A call's second pass freezes its directories, so that it cannot lose again. Nothing limits one user's share of such turns.

The background is in [A second pass that cannot lose](../a-second-pass-that-cannot-lose.md).

## What was tried

Two cures were built, and both were thrown away. Each figure is from one run.

- **Rationing by user.** Once a user's second pass had been starved for 0.5 s, that user's next ones waited for 15 s before they froze anything. In 31 s, root was held up once for 3 s and once for 1 s, where it had been held up four times for 3 s.
  The script still showed, since the first turn cannot be foreseen. And on a farm whose jobs share one user, one starved program would delay all their lost races by 15 s.
- **A shorter freeze.** The freeze ended once its thread had been starved for 0.5 s. Root then waited 0.66 s at most. But a pass that has lost its freeze can [give `ESTALE`](rename-behind-fencing-gives-estale.md),
  so that wrong answer then needs only a sixth of the starvation.

The kernel allows no third pass, so a starved call either keeps its names or may lose them: this bug and that one are two ends of one limit. The cure for both is to lend the thread a processor, which needs `CAP_SYS_NICE`. Without that, no fix is left to try.

## The test

[`starved-second-pass-holds-directory`](../../tests/bugs/users/starved-second-pass-holds-directory.py) is expected to fail. In each of four runs, root's calls on another node waited 3.0 s.
Its daemons [may lend no processor](../refusing-an-unfit-machine.md#the-tests). In one run in which they could, [loans of a processor](starved-threads-slow-a-node.md) kept the longest wait to 0.33 s.
