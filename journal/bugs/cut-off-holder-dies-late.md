+++
status = "open"
class = "two-holders"
issue = "**With no fence agent, a program on a paused or cut-off node can run for some 20 s after another has got its file lock.** It cannot change the volume meanwhile. Configure an agent if locks guard anything else."
no_test_yet = "`holder-outlives-absent-node` allows the holder 45 s. A test would look for it as soon as the other node has the lock."
+++

# A lock moves some 20 s before its holder on a cut-off node is killed

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for absent nodes](holder-outlives-absent-node.md) has left, and breaks P30. If all three of the node's processes were killed, nobody kills the holder until the next mount.

## The cause

The supervisor kills holders only after 25 s with no lease and no word from the masters. The proof that lets locks move is about pages, and does not wait for that.

## What is left to try

Have the supervisor kill the holders before it answers a fencer's question.
