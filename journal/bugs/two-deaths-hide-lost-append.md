+++
status = "open"
class = "lost-data"
issue = "**Another node's `fsync` gives 0 over a lost append to a hot log, if the appender's node and the log's host both die within half a second.** Have each job sync what it writes."
no_test_yet = "It needs a third node with the log open, and both kills just after a short append."
+++

# A sync misses a lost append if its node and the log's host die together

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for other nodes' losses](sync-hides-other-nodes-loss.md) has left, and breaks P48.

## The cause

Such an append is [left out of the record](../a-record-of-losses.md#the-options), since two nodes keep it.

## What is left to try

Have the host stay in the record for as long as it takes such appends.
