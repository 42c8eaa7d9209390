+++
status = "fixed"
+++

# A size that a dead host had told reached a later open

It came with [telling readers first](../telling-readers-first.md), and was in no release.

## How it showed

A node had closed a log of 40 bytes. The host told it of an append of 10, and died with the sender before that was made. After the recovery the node opened the log again. `FIONREAD` gave 50, and an append of one byte left the position at 51.

## The cause

After a recovery, only a node that has the file open asks for its size. Any other just doubts what it was told. But an open raised the kernel's size to the greatest that the node had heard of, doubted or not.

## The fix

An open that finds such a doubt asks the host. If the size has not come true, it ends the deferral, which makes every node forget it.

Merely leaving the doubted size out would be wrong. It may be true, and a node records only the greatest size that it was told, which can hide a smaller one that is.

## The test

[`dead-hosts-size-reaches-later-open`](../../tests/bugs/wrong/dead-hosts-size-reaches-later-open.py) fails without the fix.
