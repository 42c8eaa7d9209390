+++
status = "fixed"
+++

# A repair after a crash can put removed empty folders in `lost+found`

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

Nodes remove empty folders in a hot directory, and another node syncs that directory. All crash. One bit of the group map is bad too, so the operator runs `fsck --repair --fence-crashed`.
No directory is damaged, but folders whose removal had been confirmed come back in /lost+found. The control mounts and unmounts once before the repair.
Right (P2, P118): nothing that was deleted comes back.

## The cause

`place_every_inode` (crates/format/src/repair/names.rs) rescues every nameless inode that is `unsure` or still counts a link, even if no directory has been lost.

## The fix

If the repair has lost nothing and found no fault in any inode, an unsure link that no directory has was false, and its inode is freed.

## The cost

None. Beside other damage such an inode is still rescued, which is the safe side.

## The test

[`repair-revives-deleted-file`](../../tests/bugs/wrong/repair-revives-deleted-file.py) showed it on release 0.5.0, and passes now.
