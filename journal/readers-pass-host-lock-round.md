# A file's readers stand still for 10 s, and their healthy nodes are fenced

**This bug is open.**

## How it shows

A file's readers stand still for 10 s, and their healthy nodes are fenced, if the disk's round trip is 60 ms, and another node that writes to the file sets an attribute. Keep the disk's link fast, and set no extended attributes on files that others are reading.

[An outside recorder](promise-checks.md) saw two nodes of five fenced at once, with no other fault. Commit 5eb8357 has the bug too.

## The cause

It has not been traced in the code. `glockworks locks` shows three readers that hold the inode in DF, called back for a `setxattr`. Each one's read waits for the file's host lock, or is
handing it over. That lock moves about every 100 ms, and yet no read ends.

By reading, no wait is then old enough to be an [excuse](blame-for-a-late-demote.md), which takes a second, or 100 ms for the disk. So the master blames all three.

## What was tried

No cure has been tried. A further excuse would spare the nodes, but would not end the reads.

## The test

[`readers-pass-host-lock-round`](../tests/bugs/stuck/readers-pass-host-lock-round.py) is expected to fail. It took about 10 s to show.
