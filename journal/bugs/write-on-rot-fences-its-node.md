+++
status = "fixed"
+++

# A write on a rotten sector got its healthy node fenced

A model found it, as a tester of 0.7.0.

## How it showed

A program wrote a few bytes into a block of a hot frame that had one rotten sector. Its node was fenced, and other nodes' painters waited for over 7 s.

## The cause

Every failed read became `Error::Unavailable`, which means "try again". The host gave no answer, and the sender resent its batch until the deadline, with its write-backs queued behind.

## The fix

**A read that fails while the disk works is damage, and nobody waits for it.** `bad_sectors::has_bad_sector` decides: the disk must answer another read, past the store's cache, and then fail this one again.
For data that gives `DamagedData`, as a wrong checksum does, so hosts, tails and punches needed no new case. For metadata it gives the new `Unreadable`, from level 17.

| Option | Why not |
|---|---|
| Make every `DiskError::Failed` final, as the tester advised | A disk says the same while it fails altogether. Mapped stores that now outwait that would be dropped |
| Call unreadable metadata `Damaged` | The reaper and the search for room remember that verdict, and a read may work a minute later |

A host's second look goes page by page, since the disk fails a whole run for one sector. While a 0.7.0 node is the host, it still does as it did.

A second model attacked it with reads that fail at random under mapped stores, also while their host was killed, and with a dead host's log whose last block cannot be read. No store was lost and nobody hung. Unsynced appends to that block were dropped, and `fsync` said so.

## The cost

No event in a task that meets no bad sector. After a failed read, up to three more.

## The test

[`write-on-rot-fences-its-node`](../../tests/bugs/stuck/write-on-rot-fences-its-node.py) fails without the fix. So does [`unreadable-leaf-holds-write`](../../tests/bugs/stuck/unreadable-leaf-holds-write.py), for metadata.
