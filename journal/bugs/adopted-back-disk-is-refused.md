+++
status = "fixed"
+++

# A cluster that adopts its disk back refuses it as old

## How it shows

A model found it, as a tester of release 0.7.0. `snapshot adopt` was run on the original by mistake, and undone as the manual says. Every node then ended with `refusing an old or empty disk`.

## The cause

`adopt` zeroed the ledger, whose serial etcd remembers.

## The fix

It leaves one free record, with the newest serial and mark (`date_of_ledger`). That is written before the rest is zeroed, so an `adopt` that is cut short loses no date.

## The cost

Nothing in a task.

## The test

[`adopted-back-disk-is-refused`](../../tests/bugs/answers/adopted-back-disk-is-refused.py)

A second model read the fix for ways to break it, and found none.
