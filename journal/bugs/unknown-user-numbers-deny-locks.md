+++
status = "open"
class = "false-errors"
issue = "**Everybody's record locks give `ENOLCK`** if somebody fills the masters under subordinate ids that come from a directory service. List each range in `/etc/subuid` too."
races = ["unknown-user-numbers-deny-locks"]
+++

# A range of user numbers that a node does not know of can deny everybody record locks

## How it shows

Somebody is given subordinate ids by a directory service. Under one after another, that person uses up the masters' memory, and everybody else gets `ENOLCK`.

## The cause

A node knows only the ranges in `/etc/subuid`. Any other number counts as a user of its own.

## What was tried

[The ranges in that file now share an allowance](many-user-numbers-deny-locks.md), and [so do those that are added while the node runs](late-user-numbers-deny-locks.md).

A trial build gave each block of 65,536 unlisted numbers, past the first block, one allowance. The script then did not show, with 1,378 numbers. But once one user had taken 579 locks, the user with the next number was refused a first one.
A directory service numbers people in just that way, so that is the same bug for more sites, and the build was thrown away.

A fix is left to try: a thread could ask the directory service who owns each number that it has not seen. The event loop must not, since that can block.

## The test

[`unknown-user-numbers-deny-locks`](../../tests/bugs/users/unknown-user-numbers-deny-locks.py) is expected to fail.
