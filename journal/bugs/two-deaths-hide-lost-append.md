+++
status = "fixed"
+++

# A sync missed a lost append if its node and the log's host died together

## How it showed

A model that had not written [the fix for other nodes' losses](sync-hides-other-nodes-loss.md) found it by reading. The script below then showed it on real mounts.

## The cause

An append that was answered before its commit was in no record, since two nodes keep it.

## The fix

A host answers early only to the nodes that it has durably listed in the file's record (`fs::hot::tails::keepers`). It strikes one off at its sync or after 30 s without an append, and all once the log has been idle for 2 s, or as it resigns.
A new host that finds a list asks each for its tail, and counts a loss unless all answer. If the file has no host any more, the list counts as a loss.

An entry for the host alone, or for the appender alone, would have raised a false alarm for a single death, which loses nothing. Neither was built.

## The cost

A node's first append after a rest waits for its commit, and so do its first two after a sync. [The figures](../a-record-of-losses.md#what-it-costs).
One sync fails needlessly if the host of a log that is in use dies, and a node that had appended in its last 31 s, with no sync, has gone too.

## The test

[`two-deaths-hide-lost-append`](../../tests/bugs/lost/two-deaths-hide-lost-append.py).
