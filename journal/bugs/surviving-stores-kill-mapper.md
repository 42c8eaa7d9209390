+++
status = "open"
class = "false-errors"
issue = "**A program is killed for lost stores that then turn out to have survived**, if its node is fenced while the disk is away. Check the file, and run the program again."
no_test_yet = "It was seen once, and its cause has not been traced."
+++

# A mapper was killed though its last store survived

## How it shows

[The outside recorder](../promise-checks.md#up-to-4775ebaf) saw it on 4775ebaf, with the seed 17424678. Several of six nodes were storing to one file through mappings.

| Second | What happened |
|---|---|
| 12.24 | The program's last store returned, and the block store was paused |
| 14.35 | etcd and every master were killed, and etcd was emptied |
| 16.07 | Its node learnt that it was fenced, and killed it: `stores to a file that it has mapped were lost` |
| 19.25 | The block store went on |
| 21.42 | Another node read that last store |

## The cause

It has not been traced. A guess is that the page had left the node, for its host or the disk, and that no answer had come. The node must take such a page for lost, and so errs on the safe side.

## What was tried

Nothing.

## The test

There is none yet. One would pause the block store, store to a hot file and call `msync`, fence the node, and read the page elsewhere once the store is back.
