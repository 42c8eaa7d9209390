+++
status = "fixed"
+++

# A server's key cannot be revoked without stopping the farm

## How it shows

A lost server's key works until the farm stops for a new authority. It takes a hostile user.

## The cause

A server's certificate had no serial, and etcd knew nothing of our list.

## The fix

`certify --server` gives a serial, both as a name and as the certificate's own number. Our processes treat it as they do a node's, in both directions, so the lost key cannot pose as a master or the store either.
For etcd, `revoke` signs a revocation list, and `glockworks etcd` passes it on. `revoke` succeeds only once each member has refused such a certificate while it accepts ours.

etcd reads the list at each handshake, but keeps its old connections. So it is given a copy that is made at its start: a member that refuses the key has been restarted, and has no such connection.

## What else was considered

| Option | Why not |
|---|---|
| A process beside each member follows the list in etcd, writes the file and restarts the member | Nothing to copy by hand, but one more process for a rare event, and restarts that nobody has ordered could cost the quorum |
| etcd's own users and roles | Every existing farm would need them turned on, and they do not cover the port for peers |
| A serial for the machine where `init` ran | That machine has the authority's key. Its connections would also gain a layer, and under `up` those are all |

A server's certificate from an earlier release has no serial that was recorded, so `revoke` refuses it, and says why. The changelog says to certify servers anew.

## The test

[`server-key-cannot-be-revoked`](../../tests/bugs/users/server-key-cannot-be-revoked.py) shows it on release 0.6.0.
