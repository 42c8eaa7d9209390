+++
status = "open"
class = "hangs"
issue = "**A block that the disk cannot read blocks a dead node's recovery** if that node changed the block amid thousands of others, and calls that need its locks give `EIO`. Unmount everywhere, copy the disk with a tool that skips bad sectors, and repair the copy."
scripts = ["unreadable-block-stops-busy-replay"]
+++

# A block that the disk cannot read stops a replay

## How it shows

A dead node's journal has a change to a block that the disk cannot read. Its recovery is tried for ever, and the log says `recovery failed`. Its locks do not move. Nothing is lost.

By reading, an unreadable superblock, notice or lease also gives an error where a damaged one would not, and while the disk's first sector is bad, no other is taken for bad.

## The cause

A record gives only the bytes that differ, so the replay must read the rest.

## The part that is fixed

While a ring is under 3/16 full (3 MiB on a large volume), a block's first change since it was put in place gives all of the block. The replay then only writes it, which keeps the change, and on most disks mends the sector.
The format had such entries already, for new blocks. Zeros take no room, and a block is put in place about every 30 s, so this costs little.

By reckoning, doing it always would be dear. At 45,000 creates a second, a directory's 3,000 leaves would fill the ring, which has them put in place sooner, until each create wrote a whole leaf three times: 540 MB/s.

It was then tried (9687b0cf, reverted by 82e0cb87). The busy script passed, and so did the simulator's 234 stories. For 150,000 creates in one directory the store wrote 2,566 MiB and not 1,060, in one run each.
Both took 110 s, on the quick build and busy cores, so that says nothing of speed. It was reverted because no test of real load had been run with it, and not because it failed. It would leave the record for which a full ring was emptied.

## What is left

A block that was first changed in a fuller ring is still read. So is one in the record for which a full ring was emptied.

The replay could leave that block damaged and go on, but that discards a confirmed change for a read that may work a minute later. [The tools refuse for the same reason](unreadable-block-stops-repair.md).

Two ways of going on were thought through, and neither keeps that change. If the sector is skipped and later reads again, it is a sound but old copy, which is believed. If it is overwritten as damaged, what the disk might still have given is destroyed.
A cure must keep the change somewhere until the sector can be read, and keep only that block's lock meanwhile. That needs a place in the format.

## The test

[`unreadable-block-stops-replay`](../../tests/bugs/stuck/unreadable-block-stops-replay.py) passes. [`unreadable-block-stops-busy-replay`](../../tests/bugs/stuck/unreadable-block-stops-busy-replay.py) is expected to fail.
