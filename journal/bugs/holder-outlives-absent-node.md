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

[The node kills them as it goes](../finding-holders-exactly.md#when): at a stop, at its daemon's death, and when it is asked for proof.

## The cost

At first a timer of 25 s stood in for that question. It [came too late](cut-off-holder-dies-late.md) for a fencing, and [killed for nothing](long-outage-kills-holders.md) in an outage of every server.

## The test

[`holder-outlives-absent-node`](../../tests/bugs/lost/holder-outlives-absent-node.py) fails without the fix.
