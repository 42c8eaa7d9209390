# A rename that gives `EINVAL` beside moves of directories

**This bug is open.**

## How it shows

In the simulator, a rename with `RENAME_NOREPLACE` gave `EINVAL`, as for a directory that is moved into itself, while programs on both nodes were moving directories. No order of the calls explains that.
One of 1,200 seeds of `moves` showed it. It has not been seen on a real mount.

## The cause

It has not been traced, and no fix has been attempted. The kernel gives this error by itself, from its own tree of directories, so that may have been out of date.

## The test

Seed 30353 of `moves`. Any change of timing can make a seed pass, and that is no cure.
