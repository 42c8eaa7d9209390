+++
status = "open"
class = "users"
issue = "**A master that starts while etcd is away accepts a revoked certificate**, until etcd is back. A node does so for a moment as it starts."
scripts = ["restarted-master-admits-revoked-node"]
+++

# A process that has just started accepts a revoked certificate

## How it shows

An independent tester of the clients found it. A master that was restarted without etcd completed a handshake with a revoked machine, though it did not answer `status`. A restarted node did too, and refused it 7 s later. It breaks P173.

## The cause

Neither keeps the list on disk, and an empty list is taken for one that has been learnt. A master learns it from etcd, and a node from a master's next pulse.

## What is left to try

Put off handshakes with nodes' certificates until the list has come, and send it with a link's first view. Refusing them meanwhile would tell sound nodes that they are revoked.

## The test

[`restarted-master-admits-revoked-node`](../../tests/bugs/users/restarted-master-admits-revoked-node.py) is expected to fail.
