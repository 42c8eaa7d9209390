+++
status = "fixed"
+++

# A revoked machine can still write a SAN or Ceph

## How it shows

`revoke` succeeds, and the machine can still write a SAN or Ceph. It takes a hostile user. The promises: P173.

## The cause

`revoke` takes away a certificate, and neither a SAN nor Ceph asks for one.

## The fix

`revoke` succeeds only when the machine has lost the disk too.

On Ceph, `certify` makes a user for each certificate, and `revoke` removes it. In a trial, `ceph auth rm` alone left an open connection writing. So `revoke` also asks each monitor for that user's sessions, and puts them on the blocklist.
Blocking the machine's whole address would need no sessions, but we do not know it, and under `up` it is everybody's. A client that was modified to keep its tickets could use them until they expire. Only Ceph could end that, and the manual says so.

On a SAN, root can send any command that we can, and register a key again. Running the fence agent for a switch was considered, but the machine has that agent's passwords in its copy of the configuration.
So `revoke` fails, and says to unmap the volume at the array, until the operator adds `--has-no-disk`. The same goes for a machine that shares a user of Ceph.

`certify` now needs Ceph's administrative key. Where another team keeps that, `--no-ceph-user` gives the old way, and `revoke` then says what is left to do.

## The tests

[`revoked-node-keeps-disk`](../../tests/bugs/users/revoked-node-keeps-disk.py) and [`revoked-node-keeps-device`](../../tests/bugs/users/revoked-node-keeps-device.py) show it on release 0.6.0.
