+++
status = "fixed"
+++

# Any reader could condemn the right disk

## How it showed

The store was started on an old copy, which the nodes refused. The operator attached the right disk. A node that had been trying to join just then had it marked as an old copy, so it
turned everyone away and would not start again.

## The cause

A client remembers the store's state from the moment it connects, before anything has checked the ledger. To a client that has seen the copy, the right disk lacks something, and the store
took any such client's word.

## The fix

A client says whether it has ever written, and only one that has can have the disk marked. A node writes only after the ledger has vouched for the disk. The others are refused, and end,
and their next start is served.

## The test

`a_client_that_has_only_read_an_old_copy_cannot_condemn_the_right_disk` in `crates/disk/tests/store/durability.rs`, and `tests/bugs/stuck/right-disk-condemned.py`.

## The cost

One more flag when a client attaches. An old copy that only readers have seen through is not marked.

## Attempts to break it

The Rust test fails if a client that has only read may condemn. Reading found no way round it.
