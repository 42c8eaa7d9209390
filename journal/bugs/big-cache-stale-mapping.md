+++
status = "fixed"
+++

# Mappings and `sendfile` show old data for seconds

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** The case `cut_off_in_a_long_purge` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) covers it, with a purge that a filter holds up in place of 8 GB. Until 0.6.0, what follows was true of [a farm that chose `"none"`](no-fence-agent.md).

## How it shows

Mappings and `sendfile` show old data for seconds if a node with gigabytes mapped is cut off from the node that fences it, on a farm with no fence agent. Configure a fence agent that powers it off.

## The cause

If a fenced node's machine cannot be heard, its locks move when its lease is over, however long its kernel takes to drop its pages. So they do if it has dropped none for 1.5 s, or [has not finished after 40 s](user-holds-up-fencing.md). With 8 GB mapped by 84 programs that is about 4 s.

The background is in [The supervisor](../the-supervisor.md).

## What was tried

Stopping every program that maps a file during the purge narrowed the race in a trial, but did not close it. A configured fence agent is now waited for, and so is
[a machine that says it is still dropping pages](slow-purge-stale-mapping.md). That cannot cross a cut link, and a machine that says nothing may as well be dead.

No fix is left to try for a machine that is cut off from everything. The others cannot tell it from a dead one, so they must either wait for good or go by a time, and no time bounds a purge.
One that can still reach the shared disk could not say so there either, since its key is preempted first.

## The test

[`big-cache-stale-mapping`](../../tests/bugs/lost/big-cache-stale-mapping.py) is expected to fail without a fence agent.
