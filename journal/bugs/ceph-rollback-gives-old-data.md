+++
status = "open"
class = "wrong-data"
issue = "**After `rbd snap rollback`, nodes read old data until their next renewal.**"
no_test_yet = "It needs a rollback just after a renewal, and a read of a page that is not cached."
+++

# After `rbd snap rollback`, nodes read old data until their next renewal

## How it shows

Nodes read old data until their next renewal.

An independent reader of the journal and the documents found that it had no entry. It is told in [docs/ceph.md](../../docs/ceph.md).
It takes a disk that lies. The promises: P3, P83; P224 allows it.

## What is left to try

Check after each read, as on a SAN: drop `Hindsight::only_at_renewals` in `crates/cli/src/wiring.rs`.
