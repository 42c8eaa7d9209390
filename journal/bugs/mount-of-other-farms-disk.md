+++
status = "fixed"
+++

# A node mounted another farm's disk

## How it showed

Two farms had a shared device each, and on one machine of the first the path led to the second's. That node emptied the journal of the other farm's live node, and mounted
the volume under its own farm's locks. The other farm lost about 100 fsynced files.

## The cause

Nothing on a volume said whose it was. The node took the strange ledger for a fork of its own view, began a new era, and swept the disk.

## The fix

`format` writes the cluster's id in the superblock. Each join checks it before it registers a key, and so do `fsck`, `grow`, `status` and `format`, even with `--force`.
The error names both clusters.

## The test

`tests/bugs/lost/mount-of-other-farms-disk.py`, and `a_volume_is_refused_to_any_cluster_but_its_own` in `crates/format/tests/format/making.rs`.

## The cost

The id is part of format 4. A join reads one more block. A volume can no longer be used under a new configuration unless that is given the old `cluster_id`, and
formatting a retired farm's disk takes zeroing its first block.

## Attempts to break it

The Rust test fails without the comparison. A volume of format 3 names no cluster. `up` and `fsck` refused it for its format, and the older program could still read it afterwards.
