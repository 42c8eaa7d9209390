+++
status = "fixed"
+++

# A repair still called a sound volume damaged if a node woke just before the plan

## How it showed

An independent tester of [the first fix for that](repair-condemns-live-volume.md) found it. Two busy nodes were paused for just over 2 s as a repair began. In 8 of 79 tries it listed damage, or advised a format. Nothing was written.

## The cause

The watch before the plan and the plan itself each took their own reading of the leases. A renewal between the two was seen by neither, and a small volume's plan ended before the next.

## The fix

The command keeps its first reading. Before it reports any damage, it waits for as long as a lease lasts, and compares with that.

## The test

[`repair-condemns-waking-node`](../../tests/bugs/wrong/repair-condemns-waking-node.py) failed without the fix.

## The cost

Damage is shown 2 s later. The repair itself already waited that long.
