+++
status = "fixed"
+++

# After a repair had discarded a journal, a file held another user's bytes

## How it showed

An independent tester of the operator's tools found it. A public file was truncated, and 3 s later private files got its blocks. The node crashed, and its journal
was damaged in both halves. After `fsck --repair` the public file had its old size, and read as the private ones. No loss was marked for it, and `fsck` called the volume clean.

## The cause

Blocks were given out again as soon as their release was in the journal. The inode at its own address went on claiming them for up to 30 s, and its witness lagged with it.
A repair that discards the journal takes that inode for the truth. A punch did the same. So could a deletion, by reading, if it came in the middle of the reaper's round.

## The fix

The cache notes each commit that takes data blocks from a file. Before the [reaper](../../crates/fs/src/calls/reaper/pending.rs) discards or frees any blocks, it waits until those files' inodes and trees
are in place. So without its journal, a file claims only blocks that nobody else has had. A node that takes over a slot needs no such note, since the replay has put everything in place.

To have the repair drop the extents that the bitmap calls free was not enough. The bitmap in place may be older or newer than the inode, so that would miss blocks that were marked for their next owner, and drop sound ones of a file that had grown.

## The test

`tests/bugs/wrong/discarded-journal-shows-other-file.py`, with a truncate and a punch.

## The cost

By reading, a file that has lost blocks is written in place, with its witness, in the reaper's next round instead of within 30 s. Those blocks are free one commit later. Only a call that is waiting for room waits for that.
A deleted file was already written at that point. The format and the protocols are unchanged.
A tester found truncating and rewriting on a full volume 15 to 20% slower, in one run on a busy machine.
