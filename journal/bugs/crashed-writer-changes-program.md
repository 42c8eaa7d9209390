+++
status = "fixed"
+++

# A program ran bytes whose writer had crashed before its commit

## How it showed

A node was fenced while it ran a program. Another overwrote that in place, and crashed after the bytes had reached the disk but before its journal record had.
The first node rejoined, found the old version, and let the program go on.

## The cause

[The version of a file's contents](../a-lost-lock-ends-its-holder.md#a-running-program) is committed with the inode, and data is overwritten in place before that.

## What was tried

Two scripts missed the window, which is one round trip to the disk. One stalled the store's flushes and killed the writer during its `fsync`. The other killed it soon after a write of 8 MiB.

The mount could commit a new version when the file is opened, but `touch` opens a file to write. It could do so at the first `write`, but a store to a mapping comes as a writeback, which must not ask for a lock. Neither was built.

## The fix

A transaction that would replace bytes of a file that has ever been executable first has a new version committed. Nobody starts a file while it is being written,
so that serves until the lock next leaves the node, or a hot file's host next describes it.

That costs one more commit each time. Appends, new files whose lock has never left their node, and files that were never executable pay nothing.

## The test

A second reader wrote [`crashed-writer-changes-program`](../../tests/bugs/lost/crashed-writer-changes-program.py). It pauses the store as the new bytes are sent, and kills the writer before they are answered, for a `write` and for a store.

The simulator's files are executable, so the fix moved every seed's timing, and seed 7 of `decay` then broke the check that no block changes while it is in another member's journal.
That run had put back old copies of a freed inode and of its directory. One node changed that inode while another made a new one in its sector, which no lock can prevent.
The check now excuses just such a sector. Without the fix 100 seeds had passed, and with it 92 other seeds did.

Another reader agrees that the check was wrong for that sector, and found it unchanged for every other, and in every run without such damage.
The excuse is a little wider than it need be. It lasts for the rest of the run, and does not ask whether the old copy was a live inode.
