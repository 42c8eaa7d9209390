+++
status = "open"
class = "users"
issue = "**A revoked machine can still write a SAN or Ceph.**"
no_test_yet = "It needs a Ceph with a user for each node."
+++

# A revoked machine can still write a SAN or Ceph

## How it shows

`revoke` succeeds, and the machine can still write a SAN or Ceph.

An independent reader of the journal and the documents found that it had no entry. It is told in [docs/security.md](../../docs/security.md).
It takes a hostile user. The promises: P173.

## The cause

`revoke` takes away a certificate, and neither a SAN nor Ceph asks for one.

## What is left to try

A Ceph user for each node, which `certify` would make and `revoke` remove. Both would need Ceph's administrative key, which they do not have today. It was not built.

On a SAN only the array can shut a machine out, since root there can register a key of its own. To have `revoke` fail until the operator confirms would stop no write. It already says that the machine can still reach the disk.
