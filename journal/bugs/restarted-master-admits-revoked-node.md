+++
status = "fixed"
+++

# A process that has just started accepts a revoked certificate

## How it shows

An independent tester of the clients found it. A master that was restarted without etcd completed a handshake with a revoked machine, though it did not answer `status`. A restarted node did too, and refused it 7 s later. It breaks P173.

## The cause

Neither keeps the list on disk, and an empty list is taken for one that has been learnt. A master learns it from etcd, and a node from a master's next pulse.

## The fix

A master or member hangs up on every node's certificate until it has the list. It sends no alert, which would tell a sound node that it is revoked, and the caller tries again.
A master starts only once it has read the list, and sends it ahead of a link's first echo. So a member has it before it is admitted, and no message is new.

To hold the handshake open until the list came would have kept a place in the lobby for each caller, for as long as etcd is away.

## The cost

A master's start can take 50 ms longer. It needed etcd to start before too.

## The test

[`restarted-master-admits-revoked-node`](../../tests/bugs/users/restarted-master-admits-revoked-node.py), unchanged. No test catches a node in its moment.
