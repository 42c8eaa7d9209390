+++
status = "open"
class = "wrong-data"
issue = "**On a farm of one machine with no fence agent, a failed node's programs can still read old data**, through a descriptor that was in flight on a socket, or after a new era on a mount that has its own `/run`. End such programs."
no_test_yet = "It needs a descriptor that waits in a socket while the node's three processes are killed, or a mount with its own `/run` and an emptied etcd."
+++

# The proof on one machine can miss a reader

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for farms with no agent](no-fence-agent.md) has left. The locks move, and the old pages can still be read. That breaks P3.

## The cause

[The search for readers](../no-lock-moves-without-proof.md#what-is-left) sees no descriptor in a socket, and a new era finds mounts only through its own `/run`.

## What is left to try

Withhold the proof while the connection lives and any socket has descriptors queued. Have a new era demand a proof for each slot that was in use.
