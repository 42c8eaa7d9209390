+++
status = "open"
class = "wrong-data"
issue = "**A program can run bytes that were written over it while its node was fenced,** if the writer's node then crashed in the middle of that write, or if the file is out of reach when the program's node rejoins. Replace programs by renaming."
no_test_yet = "The writer's daemon must die between its write of the data and that of its journal record, which follows at once."
+++

# A program runs bytes whose writer crashed before its commit

## How it shows

It has not been seen. By reading, a node is fenced while it runs a program, and another overwrites that in place, and crashes after the bytes have reached the disk but before its journal record has.
The first node rejoins, finds the old version, and lets the program go on.

Also by reading, a program whose file is out of reach at the rejoin is judged only when that is back, up to a quarter of a second later. It can use a page that a reader has brought in meanwhile.

## The cause

[The version of a file's contents](../a-lost-lock-ends-its-holder.md#a-running-program) is committed with the inode, and data is overwritten in place before that.

## What was tried

A script stalled the store's flushes and killed the writer during its `fsync`. The record had been written all the same, and the program was killed.
To commit a new version before the first write to a file that has ever been executable would end the first case, at the cost of one commit for each such file that is overwritten. That has not been built.
