+++
status = "fixed"
+++

# An upgrade that stops the farm leaves it at the old level

## How it showed

An independent tester of the operator's tools found it, at 64a21240. It takes only [the manual's steps](../../docs/upkeep.md#upgrading).

After `down`, the new program and `up`, a cluster of 0.5.0 is still at level 14. P340 calls those steps the whole upgrade. `status` says "All is well", and in another line asks for `raise-level`.
On such a cluster [a frozen machine's mapping](frozen-machine-stale-mapping.md) showed old bytes after another node's synced write, which breaks P3. After `raise-level` it did not.

By reading, the steps for separate machines end in the same way: `upgrade` says that the view needs no change.

## The cause

Up to 0.5.0 each upgrade replaced the view, and a new view has the newest level. This release can read the view of 0.5.0, so `up` and `upgrade` keep it. Only the runbook's steps name `raise-level`.

## The fix

If none of the cluster's processes was running, `up` ends by raising the level, as `raise-level` would. If a machine from outside the folder still has the old release, it says that the upgrade is not finished.
If anything was running, the upgrade may be going one process at a time, so the level stays. That also goes for a second `up` after one that was killed, and `status` then asks for the raise.

On separate machines no command knows that all have the new release. There the manual has a fifth step, and `upgrade` names it.

Adding `raise-level` to the steps for one machine was not chosen, since it would have weakened P340.

## The cost

On one machine, there is no way back to 0.5.0 after that `up`.

## The test

[`stopped-upgrade-keeps-old-level`](../../tests/bugs/lost/stopped-upgrade-keeps-old-level.py) starts [a folder of 0.5.0](../../tests/volumes/README.md), and reads the level. Scripts that need the old level now call `keep_level` first.
