+++
status = "fixed"
+++

# `statfs` was late just after one that was abandoned

## How it showed

It was found by reading, and then shown in the simulator. A `statfs` was dropped while its questions were out. The next left out a megabyte that a healthy node had written before it began.

## The cause

[A node that owes an answer is not asked again](statfs-is-late.md#attempts-to-break-it), and is taken at what it last wrote to the disk. That was meant for silent nodes, but an abandoned census leaves every node in debt for a round trip.

## The fix

Each question keeps its deadline. A census first waits for the answers that are not yet overdue, and then asks those nodes anew.

## The test

`statfs_is_up_to_date_just_after_one_that_was_abandoned` in the simulator's `reaping.rs`.

## The cost

By reading: the `statfs` after an abandoned one takes up to a round trip more, or up to a second if a node has just gone silent.

## Attempts to break it

It was read for longer waits. All the old questions share a deadline that has at most a second left, so a census waits for 2 s at most, and a node that stays silent delays no later one. Nothing was found.
