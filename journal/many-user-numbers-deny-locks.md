# Everybody's record locks give `ENOLCK`

**This bug is open.**

## How it shows

Everybody's record locks give `ENOLCK` if somebody with a range of user numbers uses up the masters' memory. Give out no subordinate ids.

## The cause

Every allowance is for one user number.

The background is in [Bounding record locks, and not losing them](bounding-record-locks.md).

## What was tried

Nothing has been tried. The owner of the user namespace could be charged.

## The test

[`many-user-numbers-deny-locks`](../tests/bugs/users/many-user-numbers-deny-locks.py) is expected to fail.
