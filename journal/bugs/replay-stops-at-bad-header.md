+++
status = "fixed"
+++

# Replay took a bad record header for the end of the journal

## How it showed

One bit was flipped in the header of a journal record, and its node was killed. The replay succeeded, but 50 fsynced files were gone, and old bytes
lay over what another node had fsynced since. Nothing was logged, and `fsck` called the volume clean.

## The cause

Replay looked past a bad record only if its identity and length were whole. Otherwise it took the place for the journal's end, and dropped every
later record, with the entries that cancel earlier ones.

## The fix

At the apparent end, replay and `fsck` search the rest of the ring for a sector that starts a record with the same salt and a higher sequence
number. One record is in flight at a time, so that proves that the bad one had been committed, and the journal is refused as damaged.

Searching 1,024 empty journals would have taken `fsck` from 0.3 to 14 s. So the header now says whether a writer has the journal, and one that has
neither a writer nor a record at its tail is not searched. A node keeps the salt that it finds, so that losing the write of that flag loses no record.

## The test

`no_damage_to_a_records_first_sector_is_taken_for_the_end` in `crates/format/tests/format/journals.rs`, and `tests/bugs/lost/replay-stops-at-bad-header.py`.

## The cost

The format is now version 4, and older volumes are refused with a message that says so. A replay reads the whole ring, up to 32 MiB: a trial measured
75 ms more. After a crash of 96 nodes that is 3 GiB, by reading. A mount and an unmount each make one more forced write.

## What is left

Rot in the very last record still cannot be told from a torn write. A refused journal keeps its locks until the volume is repaired.

## Attempts to break it

No good journal was refused in 450 new seeds of `files`, `repair` and `decay`, or in 14 kills of a node that was syncing new files on real mounts, some after a clean unmount had kept the salt.
The Rust test fails with the search taken out. A kept salt would raise a false alarm if a node committed after it had emptied its journal for an unmount. An assertion against that held in 350 of those seeds.
By reading, records of earlier laps have lower numbers, and a file's bytes cannot pass for a record without the salt, which is random and is never shown.
