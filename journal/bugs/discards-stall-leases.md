+++
status = "fixed"
+++

# A burst of discards stalled the block store, leases included

## How it showed

A second reader sent 64,000 scattered discards of 256 KiB, beside a client that committed, one that wrote 25 MB/s, and a lease. The store had the smallest log, and ran on ext4.

| Store | Discards answered in | Longest wait of the lease | Of a commit |
|---|---|---|---|
| 77438c8 | 10.7 s | Under 0.01 s | 0.22 s |
| With [checksums](../checksums-in-the-store.md) | 1.5 s | 12.8 s | 9.1 s |
| With the fix | 16.5 s | Under 0.01 s | 0.02 s |

The last two were not release builds. No release had the bug.

## The cause

A discard used to wait for the host to punch its hole, which paced its sender. With checksums it is answered once it is in the log, where it takes 40 bytes.
So one checkpoint could be left with any number of punches, of a fifth of a millisecond each, and the log filled behind it.

## The fix

Discards wait while 1,024 punches are owed, and a checkpoint starts at half of that. Other writes pass them.
Holes count too, so `nbdcopy` put an empty image of 1 TiB back in 22 s, and not in 1.2 s.

## The test

`discards_wait_once_a_checkpoint_owes_many_punches_and_leases_do_not`, in `crates/store/src/volume/log/tests.rs`.
