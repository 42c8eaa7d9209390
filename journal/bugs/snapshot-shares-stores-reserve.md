+++
status = "fixed"
+++

# A snapshot on btrfs takes the store's reserve

## How it shows

The store is on btrfs, and one snapshot is taken with the default command. Another file then fills the host. The store gives up its whole reserve of 64 MiB, gains nothing, and logs `every write waits for room`.
A sync gives `EIO` after 25 s, and so do a read and a deletion on another node. If the snapshot's copy of the reserve is emptied first, 2,000 syncs, the read and the deletion all succeed.

It showed in 3 runs of 3, and in none of 2 with the copy emptied. Release 0.5.0 fails the script too.

It was found by an independent tester of the fix for [a store that snapshots fill](snapshots-fill-store-aborts.md).

## The promise

P53: when the store's own disk fills, reads and deletions go on. `docs/backup.md`: "If it fills, writes give `ENOSPC` until you delete one." That page recommends btrfs for a large volume.

## The cause

A snapshot copies the store's whole folder. On btrfs `filefrag` then shows the file `reserve` as `unwritten,shared`, so `Reserve::give_up_some` (`crates/store/src/reserve.rs`) frees no block by shortening it. By reading, a snapshot of a subvolume does the same.

XFS shares no unwritten blocks. But it has the bug too once the folder has been moved there by `mv`, which writes the zeros. `snapshots-fill-store-aborts` makes its store so.

## The fix

`snapshot create` removes the copy's reserve.

## The cost

That [failed for a read-only copy](read-only-snapshot-is-refused.md), so the store now also replaces a reserve that is shared.

## The test

[`snapshot-shares-stores-reserve`](../../tests/bugs/stuck/snapshot-shares-stores-reserve.py) showed it on release 0.5.0, and passes now.
