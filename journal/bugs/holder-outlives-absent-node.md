+++
status = "fixed"
+++

# A lock's holder lived on for as long as its node stayed out

## How it showed

An independent tester of the clients revoked a machine. Its lock moved in 5 s, and its holder was still alive 20 s later. So it was on a node that was stopped, killed, frozen or cut off, and did not come back.
Such a holder cannot reach the volume, but a lock can guard anything.

## The cause

Holders were killed only by a daemon that knew that it had been fenced, or by the next daemon.

## The fix

[The node kills them as it goes](../finding-holders-exactly.md#when): at a stop, at its daemon's death, and after 25 s with neither a lease nor a word from its masters.

## The cost

A node cannot tell a cut from the loss of every server. So if the disk and the masters are all away for 25 s, holders are killed though their locks would have lasted. Their calls are failing by then.
Without a fence agent, a frozen or cut-off node's locks move some 20 s before its holders die.

Still open: [a lock moves some 20 s before its holder on a cut-off node is killed](cut-off-holder-dies-late.md).

Still open: [an outage of every server kills programs whose locks were never lost](long-outage-kills-holders.md).

## The test

[`holder-outlives-absent-node`](../../tests/bugs/lost/holder-outlives-absent-node.py) fails without the fix.
