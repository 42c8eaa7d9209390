+++
status = "fixed"
+++

# Somebody with a range of user numbers could deny everybody record locks

## How it showed

Under one subordinate id after another, a user took a whole allowance of record locks. That used up the masters' memory, and everybody else got `ENOLCK`.

## The cause

Every allowance was for one user number. The background is in [Bounding record locks, and not losing them](../bounding-record-locks.md).

## The fix

A node reads `/etc/subuid` when it mounts, and [every second afterwards](late-user-numbers-deny-locks.md) (`mount::machine::subordinates`). All the numbers that it gives to one person share one allowance of record locks, and one of open files, beside those of that person's own number.
Charging the owner of the caller's user namespace would not do, since a set-user-ID program takes a subordinate id out of its namespace.

## The test

[`many-user-numbers-deny-locks`](../../tests/bugs/users/many-user-numbers-deny-locks.py).

## The cost

The containers of one person, or of one daemon that remaps users, now share those allowances.

## Attempts to break it

By reading, the file is first read before the mount serves any request, and a handle keeps the account that it was charged to. Nothing was found.

## What is left

[This is an open bug](unknown-user-numbers-deny-locks.md). A range that is given out by a directory service is not known to the node. Its numbers count as separate users, for whom the shares only shrink.
