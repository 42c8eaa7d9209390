+++
status = "fixed"
+++

# A block that the disk cannot read stopped `fsck` and `grow` with no advice

## How it showed

`fsck`, its repair and `grow` ended with the disk's bare error if a block that they read was unreadable.
An independent tester of the core found it, together with [three cases that are cured](unreadable-sector-stops-farm.md). That of `grow` came with [a fix](cut-growth-wipes-live-groups.md).

## The cause

Only the readers of journals, of the ledger's records and of groups' headers tell a bad sector from a failed disk.

## The fix

They still refuse, and now say to copy the disk with a tool that skips bad sectors, and to repair the copy.

They could have taken the sector for damaged, as those readers do. But a repair discards what is damaged, and nothing proves that the sector will never be read again. And `grow` could blank a sector of the map that lists live groups.

That such a block can stop a dead node's recovery is [an open bug](unreadable-block-stops-replay.md).

## The test

[`unreadable-block-stops-repair`](../../tests/bugs/stuck/unreadable-block-stops-repair.py) and [`unreadable-map-stops-growth`](../../tests/bugs/wrong/unreadable-map-stops-growth.py) used to count the refusal as the bug.
They now require it, with its advice. The first follows that, with `cp` and a zeroed block in place of a rescue tool, and reads its file.
