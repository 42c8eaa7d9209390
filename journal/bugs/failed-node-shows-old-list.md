+++
status = "open"
class = "wrong-data"
issue = "**A fenced machine that keeps its power can show an old access list** to `getxattr` on an open file or folder, until it rejoins. A fence agent that cuts the power prevents it."
scripts = ["failed-node-shows-old-list"]
+++

# A fenced node shows old access lists

A model found it, as a tester of 0.7.0. No fix has been tried yet.

## The cause

The kernel keeps a list with no timeout. The supervisor's purge drops it only for the inodes on its board.

## A fix to try

Give a row on the board to each inode whose list has been handed out, until the kernel forgets it. The board then grows with the kernel's cache, so that needs a bound.

A second model read the change and ran its script, but made no new attack on it.

## The test

[`failed-node-shows-old-list`](../../tests/bugs/wrong/failed-node-shows-old-list.py).
