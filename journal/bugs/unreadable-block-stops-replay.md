+++
status = "fixed"
+++

# A block that the disk cannot read stops a replay

## How it showed

A dead node's journal has a change to a block that the disk cannot read. Its recovery is tried for ever, and the log says `recovery failed`. Its locks do not move. Nothing is lost.

By reading, an unreadable superblock, notice or lease also gives an error where a damaged one would not, and while the disk's first sector is bad, no other is taken for bad.

## The cause

A record gives only the bytes that differ, so the replay must read the rest.

## The fix

A block's first change since it was put in place gives all of the block. The replay then only writes it, which keeps the change, and on most disks mends the sector. The format had such entries already, for new blocks.
A record for which the ring may have to be emptied gives all of every block, since those are all put in place first. No test reaches that case with a bad sector.

A second model, as a tester, showed that this was not enough. A block is put in place with its later changes, and the tail then passed its whole image but not those. The replay read the block for them. That stopped 2 of 3 replays after 1,500 files, each changed twice.
So the next record now forgets such a block, and the tail waits for that record (`Committer::placed`). To forget it in the commit that places it would have cost a record for each reader's demote. A withdrawal of sums had the same gap, by reading, and now gives its blocks whole.

That model also killed nodes of a farm mixed with 0.7.0 in storms on the smallest journal, and crashed the whole farm twice. All 9,437 synced files were right, and `fsck` was clean.

## The cost

For a task of the main job, on 4 nodes with journals of 2 MiB, at 150 tasks a second for 40 s, in one run each:

| | Bytes written | Writes | Flushes | Reads |
|---|---|---|---|---|
| Before whole blocks were always given | 153,277 | 5.09 | 1.07 | 4.42 |
| After, with the other fixes that came meanwhile | 159,730 | 5.09 | 1.07 | 4.50 |

Zeros take no room, and a block is put in place about every 30 s, so this costs little in a task. Until 0.8.0 it was done only while a ring was under 3/16 full, for the sake of storms.

By reckoning, doing it always would be dear. At 45,000 creates a second, a directory's 3,000 leaves would fill the ring, which has them put in place sooner, until each create wrote a whole leaf three times: 540 MB/s.

It was then tried (9687b0cf, reverted by 82e0cb87). The busy script passed, and so did the simulator's 234 stories. For 150,000 creates in one directory the store wrote 2,566 MiB and not 1,060, in one run each.
Both took 110 s, on the quick build and busy cores, so that says nothing of speed. It was reverted because no test of real load had been run with it, and not because it failed. It is now restored, since locks that never move are worse. It has still not been timed.

## Other options

The replay could leave that block damaged and go on, but that discards a confirmed change for a read that may work a minute later. [The tools refuse for the same reason](unreadable-block-stops-repair.md).

Two ways of going on were thought through, and neither keeps that change. If the sector is skipped and later reads again, it is a sound but old copy, which is believed. If it is overwritten as damaged, what the disk might still have given is destroyed.
Such a cure must keep the change somewhere until the sector can be read, and keep only that block's lock meanwhile. That needs a place in the format.

## The test

[`unreadable-block-stops-replay`](../../tests/bugs/stuck/unreadable-block-stops-replay.py) and [`unreadable-block-stops-busy-replay`](../../tests/bugs/stuck/unreadable-block-stops-busy-replay.py) pass. [`unreadable-placed-block-stops-replay`](../../tests/bugs/stuck/unreadable-placed-block-stops-replay.py) fails without the forgetting.
