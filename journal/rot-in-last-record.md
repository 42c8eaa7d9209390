# Rot in a journal's last record lost fsynced changes silently

## How it showed

One bit flipped in the last record of a crashed node's journal. The replay succeeded, an fsynced file was gone, and nothing said so.

## The cause

With one copy, a last record that has rotted looks just like a write that the crash tore, which replay must ignore.

## The fix

A journal has two halves, each with the header and the ring. Every record and header is written to both, and a commit waits for both. Replay takes a record from the first half,
or from the second if that one is not whole, and logs that it did. A record that was whole in only one half at the crash was never confirmed, so it may count or not.

The halves lie apart, and not in one write, because damage often takes neighbouring sectors together.

## The test

`tests/bugs/lost/rot-in-last-record.py`, and `no_damage_to_a_records_first_sector_is_taken_for_the_end` in `crates/format/tests/format/journals.rs`, which spoils each record in each half.

## The cost

By reading: each commit makes one more forced write, beside the first, so it takes no more round trips. The journals take the same space, so a ring holds half as much (16 MiB on a large volume,
512 KiB on the smallest), and the limits on a commit and on a transaction are halved with it. Replaying an empty journal takes eight requests, not five. It is part of format 4.

## What is left

If both copies of the last record are damaged, it is still taken for a torn write.
