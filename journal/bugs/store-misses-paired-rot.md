+++
status = "open"
class = "lost-data"
issue = "**The block store misses two kinds of double damage by its own disk**: a sector and its checksum that both go back, and two blocks of the log's last batch that rot while it is down. Keep its folder on a disk that loses no confirmed write."
stories = ["a_sector_that_goes_back_with_its_sum_is_noticed", "rot_in_two_blocks_of_the_last_batch_is_noticed"]
+++

# The block store misses two kinds of double damage

## How it shows

A confirmed write is gone, and the older bytes are read with no error.

- The host loses both the write of a sector and that of its checksum, which are in different files.
- The store is killed within two seconds of a write, and two blocks of the log's last batch rot before it starts. One block is enough if a power cut also tore the batch after it.

In the second case a client that has outlived the store refuses it, as an old copy.

## The cause

Each time, the files hold exactly what they could hold if the write had never been confirmed. Only a record that is written elsewhere, before the answer, could tell.

## What was tried

[A block of parity](../checksums-in-the-store.md#the-log) now mends any one block of the last batch. A second write before each answer would double the time of a commit, and both could be lost too.

A tree of sums over the sums would show the first case. Each read would have to check a page of sums against it, and each checkpoint would rewrite its branches. A host that went back as a whole would still pass. It was not built.

## The tests

Both are in `crates/store/src/volume/rot_tests.rs`, and are expected to fail.
