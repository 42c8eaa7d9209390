+++
status = "fixed"
+++

# systemd could suspend a machine that had a volume mounted

## How it showed

By reading: such a machine wakes to serve [old names, attributes and pages](suspend-gives-stale-reads.md).

## The cause

Nothing kept a node from sleeping, and nothing can be done once it has slept.

## The fix

The package has `sleep.target` require `glockworks-awake.service`, which fails while a volume is mounted. Each of systemd's ways to sleep requires that target.
An inhibitor lock would need a process for each mount, and root can override it.

## The test

`systemd-suspends-a-node` in `tests/bugs/lost` runs the unit's command with and without a mount. `systemd-analyze verify` accepts the unit. No test runs systemd, and no machine was suspended.

## The cost

A machine with a volume mounted cannot sleep, even for a closed lid or a low battery.

## What is left

[A sleep that bypasses systemd](suspend-gives-stale-reads.md).

## Attempts to break it

The package was built, and has the unit and its link. The unit's pattern matches both types that a mount can have. It does not see a mount that exists only in another mount namespace.
