+++
status = "fixed"
+++

# A dead host left its advances with the file

A model found it, while [testing the tiles](../testing-the-tiles.md).

## How it showed

Two nodes only read holes of a hot file of 128 MiB, and closed it. Its host was killed, and the file kept over 100 MiB. With no crash it keeps 512 bytes.

## The cause

A host gives [advances](../one-call-for-a-fault.md) back at its second review after the last fault, or as it resigns. A later host looked at them only when a node entered the record of losses or withdrew from it.

## The fix

Advances belong to whichever node is the host. A new one reads the record before any work, and now reviews the advances that it lists. A task has no more events.
A file that [never gets another host](last-holders-leave-advances.md) still keeps them.

## The test

[`dead-host-leaves-advances`](../../tests/bugs/wrong/dead-host-leaves-advances.py), unchanged.

A second model read the fix and ran its script again, as it [attacked promised room](../promising-room.md#a-second-models-attack). It wrote no load for this bug alone.
