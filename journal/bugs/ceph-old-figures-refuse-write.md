+++
status = "fixed"
+++

# An idle node's first write is refused on old figures of a Ceph pool

## How it shows

[`ceph-quota-outlasts-deletion`](ceph-quota-outlasts-deletion.md) failed one run in 13 on release 0.6.0: the emptied volume took 0 MiB, with 423 of 800 MiB counted by the quota.

A node last looked at the pool when a few megabytes were left. Room is made, and however much later, that node's next write gives ENOSPC. The one after it succeeds.
Right: deleting makes room within about 10 s (P223).

## The cause

A handle samples the pool only when it is asked, and answers from the last sample while the next is on its way. `Space::answer` (crates/ceph/src/space.rs) waited for the new one only if the old one had no room at all.
But a node also refuses when the room is less than its journals and the write need, which under a quota is at least a grain of 4 MiB. `find_backing` asks twice, a round of the reaper apart, so it took monitors that were slower than that round.
The caretaker asks every 2 s, so only the other nodes met it. The script's deletions leave 533 to 545 MiB counted, and the room ends at 544.

The first guess was that the sweep had stopped halfway, since it runs only while room is low. It was wrong: eight runs that passed had 421 to 430 MiB counted too, and took 127 to 134 MiB.

## The fix

The disk cannot know how much is too little for its caller. So a question now waits for a sample that is on its way, whatever the old one said. That also keeps an idle node from taking a share of room that has long gone.

The old figures stand if the monitors are away: after 1 s, or after 5 s if those figures are low, since a busy machine can take a second and the answer may be a refusal.
A question does not wait for a sample that began after it, or monitors that always took 2 s would hold it for ever.

## The cost

A share is renewed in the background, so with room to spare no write waits. A batch of discards can wait 20 ms, at most once a second. With the monitors away and the pool nearly full, a write can wait 5 s.

## The test

[`ceph-old-figures-refuse-write`](../../tests/bugs/stuck/ceph-old-figures-refuse-write.py) pauses the monitors for 0.3 s. It shows the bug on 0.6.0, and its control, in which the nodes last saw no room at all, does not. `space.rs` has two unit tests.
