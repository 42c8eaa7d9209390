+++
status = "fixed"
+++

# A handle that outlived a fencing was not told of a loss from meanwhile

## How it showed

An independent tester of the fix for [another node's loss](sync-hides-other-nodes-loss.md) found it, in 3 of 3 runs. Release 0.5.0 has it too.
A collector had a file open, and its node was paused until it was fenced. Another node wrote to the file and crashed. The first rejoined, and its `fsync` gave 0 though the write was gone.

## The cause

A fenced node's watch lock is gone, so the writer did not enter itself in the record.

## The fix

The view names its *absentees*: the nodes that were fenced though their process was not seen to be gone, and that have not joined again. While there is one, a writer enters itself for every file that another node can ever have opened.

The other way was for a rejoining node to fail one sync of each open file, if any node had died meanwhile. An outage fences many together, so most of those alarms would have been false. It was not built.

As on a local disk after a crash, a loss is not told in [the moment between a rejoining and the reopening](lone-writer-hides-loss.md).

## The cost

While a node is absent, the first write after each sync to such a file waits for a commit. A machine that has crashed and is never mounted again stays absent until a node joins under its name. No timer ends that, since none could be right.

## The test

[`fenced-collector-misses-loss`](../../tests/bugs/lost/fenced-collector-misses-loss.py), unchanged.
