+++
status = "open"
class = "hangs"
issue = "**Every node is fenced after an outage of the disk in which the view has changed 256 times**, as when a master keeps restarting."
scripts = ["long-outage-begins-an-era"]
+++

# Every node is fenced after an outage of the disk in which the view has changed 256 times

## How it shows

A model, as a tester of 0.7.0, found it.

Hard mounts wait for a store that is down. Meanwhile the view changes over 256 times, here because one master of three keeps being restarted. Neither the disk nor etcd loses anything.
When the store is back, a node logs `the disk shows changes that the view has forgotten`, and a new era begins. Every node is fenced, and its holders of locks are killed.
With an agent every machine that has a file open would lose its power, and with none a real farm would wait for `fence --earlier-nodes-are-off`.
Right: on a hard mount programs keep their locks however long the disk is away (P377), nobody is fenced (P82), and losing a master loses nothing (P76).
It takes an outage, and some 90 restarts of a master during it. A link that keeps flapping through a long outage would do too. With CONTROL=1 there are 10 restarts.

## The cause

A view keeps 256 stamps (`STAMPS_KEPT`). `Ledger::is_explained_by` in crates/cluster/src/ledger.rs wants `view.follows(mark)` for the newest mark on the disk, and takes
one that is merely too old for a fork. No node can write a newer one during the outage. `slot_from_the_past` beside it allows for that, by `is_far_after`.

## What was tried

Nothing yet.

## The test

[`long-outage-begins-an-era`](../../tests/bugs/stuck/long-outage-begins-an-era.py) is expected to fail.
