+++
status = "fixed"
+++

# The block store misses a sector that goes back with its checksum

Its finder was not noted when it was listed.

## How it shows

A confirmed write is gone, and the older bytes are read with no error. The host has lost both the write of a sector and that of its checksum, which are in different files.

## The cause

The files hold exactly what they held before the write. Only a record that is written elsewhere could tell.

## An earlier part

It also showed if the store was killed within two seconds of a write, and two blocks of the log's last batch rotted before it started. That passed for a torn write.

Each batch is now followed by a second forced write, a *receipt*, before anybody is answered. It is a block behind the log's checkpoint, and says where the batch ended.
A start tries [the parity](../checksums-in-the-store.md#the-log) first. What that cannot mend, and has a receipt, is treated as any earlier batch is: its sectors count as rotten, or the store does not start.
The loss now passes unseen only if the receipt goes too.

By reading, that doubles the host's share of a commit's time. It was not measured. It needs no new version of the folder: an earlier release never reads that block, and a receipt counts only for the run that it names.

`records_after_a_torn_one_are_never_replayed_even_by_a_later_run` tears a batch after it was confirmed, so it now puts the earlier batch's receipt back, as a torn batch leaves it. What it demands is unchanged.

## The fix

The store alone still cannot tell. But [each block of data now has a sum in its file's tree](../checksums-of-data.md), which is written elsewhere, so the older bytes give `EIO`. Metadata has its stamps and witnesses.

A tree of sums over the store's sums was the other way. Each read would have to check a page of sums against it, and each checkpoint would rewrite its branches. A page that a crash caught in a checkpoint would have to be taken on trust, unless the log kept its old sums.
It would not help a SAN. It was not built.

## The tests

[`store-misses-paired-rot`](../../tests/bugs/lost/store-misses-paired-rot.py) puts a file's block and the store's checksums of it back, and sees that the store does not complain. Release 0.6.0 reads the older bytes.

It replaces the store's unit test `a_sector_that_goes_back_with_its_sum_is_noticed`, which was expected to fail. That asked the store for what the layer above now does, and the script does the same damage.

`rot_in_two_blocks_of_the_last_batch_is_noticed` is in `crates/store/src/volume/rot_tests.rs`.
An independent reader took out the receipt's write. That test then failed, and so did `a_last_batch_that_has_gone_without_a_trace_stops_the_store`.
