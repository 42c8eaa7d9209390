+++
status = "fixed"
+++

# A full volume turned advances into data

A model found it, while [testing the tiles](../testing-the-tiles.md).

## How it showed

The volume filled before a hot frame's advances had gone back. A job stored to 1 MiB of scattered pages, and the file kept about 14 MiB for good.

## The cause

A write into an unwritten extent splits it. With no room for that, [the host fills the whole extent with zeros](../../crates/fs/src/volume/unwritten.rs) and marks it as written.
An [advance](../one-call-for-a-fault.md) is such an extent, and only unwritten blocks go back.

## The fix

In a file that has advances, a split may use the half of the reserve that loans may. Zeros remain the last resort, if that is spent too. A task has no more events.

## The test

[`full-volume-keeps-advances`](../../tests/bugs/wrong/full-volume-keeps-advances.py), unchanged.

A second model read the fix and ran its script again, as it [attacked promised room](../promising-room.md#a-second-models-attack). It wrote no load for this bug alone.
