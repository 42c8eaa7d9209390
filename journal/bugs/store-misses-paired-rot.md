+++
status = "open"
class = "lost-data"
issue = "**The block store misses a sector and its checksum that both go back** on its own disk. Keep its folder on a disk that loses no confirmed write."
stories = ["a_sector_that_goes_back_with_its_sum_is_noticed"]
+++

# The block store misses a sector that goes back with its checksum

Its finder was not noted when it was listed.

## How it shows

A confirmed write is gone, and the older bytes are read with no error. The host has lost both the write of a sector and that of its checksum, which are in different files.

## The cause

The files hold exactly what they held before the write. Only a record that is written elsewhere could tell.

## The part that is fixed

It also showed if the store was killed within two seconds of a write, and two blocks of the log's last batch rotted before it started. That passed for a torn write.

Each batch is now followed by a second forced write, a *receipt*, before anybody is answered. It is a block behind the log's checkpoint, and says where the batch ended.
A start tries [the parity](../checksums-in-the-store.md#the-log) first. What that cannot mend, and has a receipt, is treated as any earlier batch is: its sectors count as rotten, or the store does not start.
The loss now passes unseen only if the receipt goes too.

By reading, that doubles the host's share of a commit's time. It was not measured. It needs no new version of the folder: an earlier release never reads that block, and a receipt counts only for the run that it names.

`records_after_a_torn_one_are_never_replayed_even_by_a_later_run` tears a batch after it was confirmed, so it now puts the earlier batch's receipt back, as a torn batch leaves it. What it demands is unchanged.

## What is left to try

A tree of sums over the sums. Each read would have to check a page of sums against it, and each checkpoint would rewrite its branches. A page that a crash caught in a checkpoint would have to be taken on trust, unless the log kept its old sums.
A host that went back as a whole would still pass. It was not built.

## The tests

They are in `crates/store/src/volume/rot_tests.rs`. `a_sector_that_goes_back_with_its_sum_is_noticed` is expected to fail. `rot_in_two_blocks_of_the_last_batch_is_noticed` was, and passes now.
An independent reader took out the receipt's write. That test then failed, and so did `a_last_batch_that_has_gone_without_a_trace_stops_the_store`.
