+++
status = "open"
class = "wrong-data"
grave = true
issue = "**A farm that is stopped for its upgrade from 0.5.0 stays at the old level of the protocol**, and keeps the stale reads and unreported losses that only the new one ends. Run `glockworks raise-level` afterwards."
scripts = ["stopped-upgrade-keeps-old-level"]
+++

# An upgrade that stops the farm leaves it at the old level

## How it shows

An independent tester of the operator's tools found it, at 64a21240. It takes only [the manual's steps](../../docs/deployment.md#upgrading).

After `down`, the new program and `up`, a cluster of 0.5.0 is still at level 14. P340 calls those steps the whole upgrade. `status` says "All is well", and in another line asks for `raise-level`.
On such a cluster [a frozen machine's mapping](frozen-machine-stale-mapping.md) showed old bytes after another node's synced write, which breaks P3. After `raise-level` it did not.

By reading, the steps for separate machines end in the same way: `upgrade` says that the view needs no change.

## The cause

Up to 0.5.0 each upgrade replaced the view, and a new view has the newest level. This release can read the view of 0.5.0, so `up` and `upgrade` keep it. Only the runbook's steps name `raise-level`.

## The test

[`stopped-upgrade-keeps-old-level`](../../tests/bugs/lost/stopped-upgrade-keeps-old-level.py) starts [a folder of 0.5.0](../../tests/volumes/README.md), and reads the level.
