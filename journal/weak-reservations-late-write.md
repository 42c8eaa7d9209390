# A fenced node's write can land

**This bug is open.**

## How it shows

A fenced node's write can land with `weak-reservations`, if it was paused while the array restarted. Use `reservations` or a fence agent.

## The cause

Such an array forgets its reservations when it restarts. A node that was paused between checking its lease and sending a write then meets no fence.

The background is in [Fencing on a real SAN](fencing-on-a-san.md).

## What was tried

Nodes notice the loss within a second, which cannot stop a write that is already on its way. Requiring a fence agent with weak reservations would; that has not been tried.

## The test

No test on one machine can show it. It needs a SCSI array that can be restarted, and a node that is paused between two instructions.
