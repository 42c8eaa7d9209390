+++
status = "fixed"
+++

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
512 KiB on the smallest), and commits are started at half the size. A new volume's headers take twice the room on the store's disk, up to 128 MiB. Replaying an empty journal takes eight requests, not five. It is part of format 4.

## What is left

If both copies of the last record are damaged, it is still taken for a torn write.

## Attempts to break it

**The fix made large extended attributes give `ENOSPC`** on a roomy volume, in about 1 of 300 seeds of `files` and `mounts`. The limit on a transaction had been halved with the ring, to 128 KiB on volumes under 16 GiB,
and a value of 64 KiB can change more blocks than that. The limit is again what it was, which is now half of a ring. A record is never split, so one that long may fit on neither side of the head. The writer then empties
the ring and rewinds it, which costs one more header. The tests are `the_largest_extended_attributes_fit_the_smallest_journals_wherever_their_heads_are`, in the simulator's `regressions.rs`,
and `a_rewound_ring_takes_a_record_of_more_than_half_its_length`.

The second headers also [let the store round up into the journals' room](full-store-journals-eat-reserve.md).

Power cuts between the halves were only read, beyond what those seeds and `journals.rs` deal. The tail moves, and a replay ends, only once both headers are durable, so whichever of the two is read leads to records that are still whole.

The rewind was then checked by reading only. It follows the placing of every durable commit, so the ring is empty, and both headers are durable before the record. The longest record is about three quarters of the ring, so it fits. No loss or hang was found.
