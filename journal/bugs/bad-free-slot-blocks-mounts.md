+++
status = "fixed"
+++

# A bad sector in a free slot kept nodes from working

## How it showed

With one bad bit in the journal header of a free slot, every node that joined ended at once. With one in the slot's inode, the node mounted, but gave `EIO` for every
create, unlink and `statfs`. Only a repair, with the whole farm unmounted, helped.

## The cause

A node is always given the lowest free slot, so each new one met the same sector, and had no way round it.

## The fix

A free slot's journal is empty, so a damaged header holds nothing. It is logged, and written anew. That is safe because
[every dead member is replayed](blank-ledger-skips-replay.md) before its slot is free.

A slot's inode does hold something: lists of what is to be freed, and counters. So it is left for `fsck`. The node checks it before it serves anything, logs the damage,
leaves, and joins again as a candidate that *shuns* that slot. After 64 damaged slots it ends with the error.

## The test

`bad-free-slot-blocks-mounts.py` and `bad-slot-inode-cripples-node.py` in `tests/bugs/lost`, and `a_member_is_not_given_a_slot_that_it_shuns_but_another_may_be` in
`crates/cluster/tests/processes/damage.rs`.

## The cost

A mount reads one more sector, and joins once more for each damaged slot that it meets. The protocol's version is now 9. The view's encoding has changed, so a view that an older program left in etcd must be deleted.

## Attempts to break it

The Rust test fails if shunned slots are given out. A member that died before it had written a new header could not be replayed, which [has since been mended](damaged-header-stops-replay.md). With a view from the older program in etcd, nodes wait and log why.
That message said only to check the key, and now says what to do.
