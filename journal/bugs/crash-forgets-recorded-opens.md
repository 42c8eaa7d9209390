+++
status = "fixed"
+++

# A crash undid opens that other nodes had recorded

## How it showed

A model, as a tester of 0.7.0, found it. After a `chmod -R` on one node, reads on another, and the first one's crash, the purge deleted 50 of 50 textures.

## The cause

The dead node's journal still had each inode, and the replay wrote each witness anew, with no time of opening.

## The fix

A replay leaves a witness that already has the inode's version and flags. Copying its time into a new one would race with the nodes that share the inode. A witness may lag, so it does no harm if an earlier replay left it unflushed.

## The cost

A replay reads one more sector for each inode, and skips most of those writes.

## The test

`crash-forgets-recorded-opens`. It judges by `stat` on a node that has never looked, since the `chmod` alone now keeps the files out of a purge.

A second model attacked the fix by killing a node that had just read 1,500 files, and with the other tools that rewrite inodes. Of those, [`hand-over` forgot opens](hand-over-forgets-recorded-opens.md).
