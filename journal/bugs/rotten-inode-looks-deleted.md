+++
status = "fixed"
+++

# A rotten inode is taken for a deleted one

## How it shows

One sector rots in the store's own files, and it holds a directory's inode. If that is the root, a working directory or an open one, it lists as empty with no error, has no links, and its synced files give `ENOENT`.
With a rotten root, `tar` and `find` exit with 0 and no files, on the live volume or a snapshot, and `status` says "All is well". The `rsync` of `docs/backup.md` does fail, but only because it asks for the root's access control list.
An open file whose inode has rotted shows no links in `fstat`, and its `fsync` gives `ESTALE`. Only a lookup of the inode by its name gives `EIO`, and the node's log line.

It showed in 4 runs of 4, and in none of 3 without the rot.

It was found by an independent tester of the operator's tools.

## The promise

P54 and P296: a damaged block gives `EIO` for its object. P20: every node sees a file that was made.

## The cause

The store fills a rotten sector with `DAMAGE` (`0xEE`), so that it should not look like one that was never written. But `Damage::is_unwritten` (`crates/format/src/block.rs`) holds for any wrong magic number.
So `Storage::load` (`crates/fs/src/volume/mod.rs`) turns every rotten inode into `Error::Stale`, and the mount shows it as removed. By reading, the same happens on a SAN if the damage reaches the magic number.

By reading, three callers also destroy something on that answer, even if only the store's checksum has rotted and a repair would have kept the inode:

- `settle_link_count` (`calls/names/links.rs`) takes an unsure link into that directory for false, so the file counts one name too few.
- `VacantSlots::tidy` (`hot/claims/slots.rs`) strikes a dead node's intents for it, synced ones too.
- `reap_orphan` drops the inode from its list.

## The fix

`Error::Stale` now needs evidence, and `volume::unmade` is the rule's one home. A sector that holds no inode counts as never made only if the disk has not called it rotten, and its group's bitmap has it free, or the map says that the group was never used.
Anything else is damage. So the three callers get `EIO` and destroy nothing, and a damaged orphan stays on its list. `look_up_by_handle` had turned all damage into `ESTALE`, and no longer does.

It costs one to five more reads, only for a sector that holds no inode.

The bitmap is read without its lock, since the reader may hold another group's. Its copy in place can be 30 s old, and that leaves two cases, both known only from reading:

- An inode that is zeroed within 30 s of its creation, unknown to the disk, can look deleted until its bitmap is in place.
- The handle of a file that a crash undid can give `EIO` for `ESTALE`, while another node has a new inode in that sector that is marked in place but not yet written there.

Still open: [the handle of a file that a crash undid can give `EIO` for `ESTALE`](undone-files-handle-gives-eio.md).

## The test

[`rotten-inode-looks-deleted`](../../tests/bugs/wrong/rotten-inode-looks-deleted.py). As first written it waited for `up`, which now fails on a root that gives `EIO`. It waits for the mount instead, and also zeroes an inode.
