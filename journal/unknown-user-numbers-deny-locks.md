# A range of user numbers that a node does not know of can deny everybody record locks

**This bug is open.**

## How it shows

Somebody is given subordinate ids after the node has mounted, or by a directory service. Under one after another, that person uses up the masters' memory, and everybody else gets `ENOLCK`.

## The cause

A node reads `/etc/subuid` only when it mounts. Any other number counts as a user of its own.

## What was tried

[The ranges in that file now share an allowance](many-user-numbers-deny-locks.md).
A fix is left to try: a thread could read the file again when it changes, and ask the directory service. The event loop must not, since either can block.

## The test

[`unknown-user-numbers-deny-locks`](../tests/bugs/users/unknown-user-numbers-deny-locks.py) is expected to fail.
