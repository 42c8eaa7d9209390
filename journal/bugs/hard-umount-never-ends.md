+++
status = "open"
class = "hangs"
issue = "**`umount` of a hard mount waits for as long as the disk is away**."
scripts = ["hard-umount-never-ends"]
+++

# `umount` of a hard mount waits for as long as the disk is away

## How it shows

A model, as a tester of 0.7.0, found it.

The store is down for good, and an operator unmounts a hard mount that no program uses. `umount` neither returns nor unmounts anything, for as long as the disk is away.
Right: "It fails, though the volume is unmounted, if the disk stays away for a minute" (docs/deployment.md), and `LEAVING_TIME` is 75 s with its `syncfs`. The manual makes no exception for `hard`.
It takes an outage and plain use. With CONTROL=1 the mount is soft.

## The cause

`unmount` in crates/cli/src/helper/mod.rs calls `syncfs` with no limit of its own, before it looks at its deadline. On a hard mount the node sets none either.

## What was tried

Nothing yet.

## The test

[`hard-umount-never-ends`](../../tests/bugs/stuck/hard-umount-never-ends.py) is expected to fail.
