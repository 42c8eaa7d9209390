+++
status = "open"
class = "hangs"
issue = "**`fsck` and `grow` stop at a block that the disk cannot read**, and one among a dead node's metadata can block its recovery. Copy the disk with a tool that skips bad sectors, and repair the copy."
scripts = ["unreadable-block-stops-repair"]
races = ["unreadable-map-stops-growth"]
+++

# A block that the disk cannot read stops `fsck`

## How it shows

`fsck` and its repair end with the disk's error if a block that they read is unreadable, and such a block among a dead node's metadata can block its recovery. Copy the disk with a tool that skips bad sectors, and repair the copy.

An independent tester of the core found it, together with [three cases that are cured](unreadable-sector-stops-farm.md). The blocked recovery is by reading, and the way round has not been tried.
Also by reading, an unreadable superblock, notice or lease gives an error where a damaged one would not, and while the disk's first sector is bad, no other is taken for bad.

## The cause

Only the readers of journals, of the ledger's records and of groups' headers tell a bad sector from a failed disk.

## What was tried

Nothing, for these readers. The fix that is left to try is to give them `bad_sectors::read_as_damaged` too. A repair discards what it takes for damaged, so it would have to be sure that the sector will never be read again.

## The test

[`unreadable-block-stops-repair`](../../tests/bugs/stuck/unreadable-block-stops-repair.py) is expected to fail.
So is [`unreadable-map-stops-growth`](../../tests/bugs/wrong/unreadable-map-stops-growth.py), which a tester of [a fix to `grow`](cut-growth-wipes-live-groups.md) found, and which that fix has caused.
An unreadable sector of the map now fails a growth. To write over it regardless could blank one that lists live groups, which is worse.
