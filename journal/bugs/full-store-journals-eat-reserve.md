+++
status = "fixed"
+++

# Journals used up the store's reserve

## How it showed

The store's own disk filled, and programs went on overwriting and syncing files that they had. After a while no node could commit, not even a deletion, and the farm hung for good.

## The cause

Journals are sparse, so each takes up to 32 MiB of the host's disk during its first lap. Nothing counted that, and it came out of a reserve that may have only 64 MiB.

## The fix

A node takes one journal for each member off the headroom that the disk reports, before it works out its share. So new data is refused while the journals still have room to fill.

## The test

`tests/bugs/stuck/full-store-journals-eat-reserve.py`. The simulator's `writers_are_refused_in_time_and_deleting_makes_room` now gives the disk room for the journals too, and fails if data takes it.

## The cost

A node cannot know how much of a journal has storage already, so all are counted in full. With 96 nodes, `ENOSPC` comes up to 3 GiB earlier, while `status` still shows that room.

## What is left

Nodes that first mount after the store has filled [keep their journals short](late-journals-eat-reserve.md).

## Attempts to break it

The simulator's script fails if the journals are not counted. It had been given 1 MiB more than before for what needs no new storage, and is [held to the old amount](../changes-to-tests.md) again.

The script showed the bug again once, on a busy machine, where the store held 110 MiB more than the nodes had written. At a checkpoint the store rounds short writes up to 64 KiB, and a new volume's 2,048 journal headers come to 128 MiB.
It stopped doing that only when less than its reserve was free, and decided once for each checkpoint. So a slow first checkpoint could take the room that the nodes had left for their journals.

The store now asks before each of its files, and stops rounding when less than 4 GiB, or a quarter of a small host, is free. By reading, that costs one `statvfs` for each file that a checkpoint syncs, and scattered writes on ext4
become slow a little sooner as the host fills. The test is `short_writes_are_not_rounded_up_into_the_room_that_nodes_leave_for_their_journals`, in `crates/disk/tests/store/full.rs`.

A second look at that change, by reading only, found no loss or hang: it decides only whether space is allocated ahead, and every file is still synced.
