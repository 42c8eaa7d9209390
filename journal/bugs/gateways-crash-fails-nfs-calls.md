+++
status = "fixed"
+++

# A crash of a gateway's node fails NFS calls

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

For some milliseconds Ganesha answers "server fault", which a client takes for final. It showed in 9 crashes of 12.

## The cause

The supervisor refused calls as soon as the node's main thread had gone. The gateway killed the server only when the whole process had.

## The fix

[The supervisor ends the server before it refuses a call](../a-servers-errors.md).

## The test

[`gateways-crash-fails-nfs-calls`](../../tests/bugs/answers/gateways-crash-fails-nfs-calls.py) shows it on release 0.7.0, and passes now. It pauses the gateway's own process, so that one crash is enough.

A second model attacked the fix with short pauses and a fencing of the node, which the server outlived. A gateway that is stopped in an outage of the disk, with a call waiting, took 60 s and exited with 1.
