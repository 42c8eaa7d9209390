+++
status = "open"
class = "wrong-data"
issue = "**A repair after a crash can put removed empty folders in `lost+found`**."
scripts = ["repair-revives-deleted-file"]
+++

# A repair after a crash can put removed empty folders in `lost+found`

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

Nodes remove empty folders in a hot directory, and another node syncs that directory. All crash. One bit of the group map is bad too, so the operator runs `fsck --repair --fence-crashed`.
No directory is damaged, but folders whose removal had been confirmed come back in /lost+found. The control mounts and unmounts once before the repair.
Right (P2, P118): nothing that was deleted comes back.

## The cause

By reading: `place_every_inode` (crates/format/src/repair/names.rs) rescues every nameless inode that is `unsure` or still counts a link, even if no directory has been lost.

## What was tried

Nothing yet.

## The test

[`repair-revives-deleted-file`](../../tests/bugs/wrong/repair-revives-deleted-file.py) is expected to fail.
