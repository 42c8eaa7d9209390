+++
status = "fixed"
+++

# `statfs` was up to 3 s late, and briefly counted a deleted, open file as free

## How it showed

`statfs` left out a file that another node had written and fsynced. For half a second it also counted a file as free that this node had deleted, and that another had open.

## The cause

It added up what each slot had written to the disk, and asked no other node.

## The fix

It now asks every node for its counters (`fs::space::census`), and whether it is using any of this node's deleted files. A node has one such question out at a time, and the answer serves all the calls that came before it was sent.
The next waits half a millisecond for each node, so `df` in a loop on all of 96 nodes sends each of them at most 2,000 questions a second. Vacant slots are still read from the disk, again after each change of the view.

## The test

[`statfs-is-late`](../../tests/bugs/wrong/statfs-is-late.py), and `statfs_shows_at_once_what_other_nodes_have_written_or_still_have_open` in the simulator's `reaping.rs`.

## The cost

By reading: each `statfs` takes a round trip to every node, and on 96 nodes up to 48 ms more if another has just been made on the same node. `find`, `du` and `rm -r` each make one.
A node that has stopped delays the first by 1 s. The protocol has one more message.

## Attempts to break it

**Questions piled up for a silent node.** Each `statfs` asked it again, and left a task to wait for the answer, until the node was out. With the masters away too, that has no end: 10,000 calls grew a daemon by 8 MiB.
A node that owes an answer is now not asked again. [`statfs-piles-up-questions`](../../tests/bugs/stuck/statfs-piles-up-questions.py) tests that.

With 24 nodes on four cores, and 560 processes calling it in a loop, each daemon used a ninth of a core, and no other work waited for 0.2 s. A node that was stopped meanwhile rejoined, and no other was fenced. No call failed or took 1.5 s.

## What is left

A node that does not answer within that second is taken at what it last wrote to the disk, until it answers again.
Space that another node has deleted shows when it has really been freed, since only then can this node use it. So does that of this node's own deletions past 256 at a time, if other nodes have known the files.
