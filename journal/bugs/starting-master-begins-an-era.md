+++
status = "fixed"
+++

# A master that started on an empty etcd got every node fenced

## How it showed

etcd lost its data, and a master started before the running ones had written their view back. It began a new era, and the others followed it.

## The cause

A running master restored its view only over nothing, or over an earlier view of its own era.

## The fix

It also restores it over a view that a starting master has made and no node has entered. For [anchoring](../when-etcd-forgets.md) that is one more restore from a fresh backup.
An era that is begun on purpose, because of a fork, keeps the disk's serial and is left alone.

## The test

`a_starting_master_that_finds_etcd_empty_gets_nobody_fenced` in the simulator.

## The cost

None is known.

## What is left

If a node also joins the new era before any running master has looked, which each does once a second, [the era stands](paused-node-is-fenced.md).

## Attempts to break it

By reading only: no view that has had a member can be overwritten. Every admission sets `roster_epoch`, and the restore swaps against the very view that it read, so it fails if a node has joined meanwhile.
