+++
status = "fixed"
+++

# A lock moves some 20 s before its holder on a cut-off node is killed

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for absent nodes](holder-outlives-absent-node.md) has left, and breaks P30. If all three of the node's processes were killed, nobody kills the holder until the next mount.

## The cause

The supervisor kills holders only after 25 s with no lease and no word from the masters. The proof that lets locks move is about pages, and does not wait for that.

## What is left to try

Have the supervisor kill the holders before it answers a fencer's question.
