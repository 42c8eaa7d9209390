+++
status = "fixed"
+++

# A machine shows old pages for a second, and believes an old reply

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** The case `freeze` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) covers it. Until 0.6.0, what follows was true of [a farm that chose `"none"`](no-fence-agent.md).

## How it shows

A machine shows old pages for a second, and believes an old reply when it wakes from a freeze past its lease, on a farm with no fence agent. Configure a fence agent that powers it off.

## The cause

Its programs can run before the supervisor does, and a load from a mapped page runs no code.

The background is in [Late replies and old modes](../late-replies-and-old-modes.md).

## What was tried

No cure is possible inside the machine: a program that was running when it froze goes on with its next load, which no code can come before. If a fence agent is configured, the node's locks now move only once that has succeeded.

The window was measured with one page and a reader that spins, woken together with the node. It was at most 2 and 9 ms in two runs, and nil in a third. With the supervisor at real-time priority it was 0.8, 1.3 and 10 ms.
That is no gain, and a large purge at that priority could starve a daemon that has not been fenced, so it was not kept. A large cache widens the window to the length of its purge. No fix is left to try.

## The test

[`frozen-machine-stale-mapping`](../../tests/bugs/lost/frozen-machine-stale-mapping.py) is expected to fail without a fence agent.
