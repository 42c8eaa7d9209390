+++
status = "open"
class = "lost-data"
issue = "**A disk can go back unseen by as long as every master was away,** if all nodes then crash. It can also go back by as long as etcd was away, if the masters that have notes start after the first node. Replicate synchronously, and start every master before the nodes."
no_test_yet = "Throwaway scripts showed it on the store and on a device. A test needs only `going_back.py`, and the masters killed before the copy."
+++

# A disk goes back by more than the manual's 5 s

## How it shows

[An independent attack](../attacking-notes-and-splices.md) found it. The manual gave 1.5 s, or 5 s at worst, with no other condition.

1. On one node, write a counter to a file and `fsync` it, ten times a second.
2. Kill all three masters, and copy the store's folder with the store paused. The syncs go on succeeding.
3. After 20 s kill everything, put the copy back with `cp -aT`, and start everything.

The counter read 70, where 269 had been synced, and nothing was logged as a refusal (two runs of two). On a device, 150 syncs over 15 s were gone (one run). With the masters left running, both disks were refused.

It also shows if the masters did note it, but come late. Pause etcd in place of step 2's kill, and crash after 10 s. Delete `master-0.notes`, and start only that master with etcd, the store and the node.
The node mounted the copy after 7 s, and confirmed a new sync there. It ended when the other masters started. The right disk was then refused too, and it does lack that sync. With etcd running, a copy that was 2.5 s old did the same in two runs of three.

## The cause

Both bounds rest on the masters: they write the notes, and they alone tell etcd. But a node that has its locks [syncs without them](../../tests/bugs/stuck/sync-needs-a-master.py).
A joining node [waits only 3 s](../noting-the-disks-marks.md#wrong-guesses) for a master that is away, since one is promised to be enough.

## Why it is no limit

Its finder took it for one, by [the proof for a replica](recent-replica-of-disk-believed.md#why-no-fix-is-possible). A second model read that argument, and found that it does not hold. Nothing below has been built.

- While the masters are away and etcd works, nodes could tell etcd their marks in the background, so that no sync waits.
- If the masters with notes come late, those notes are durable, so the two histories differ. A master without notes could hold joins back, at the cost of P88 and P143.
- With both away, the histories are alike only if syncs must succeed. That is this project's promise, and an error within 30 s would meet the brief.
