+++
status = "open"
class = "lost-data"
issue = "**Every second backup of the files to XFS has no access control lists**."
scripts = ["backup-drops-access-lists"]
+++

# Every second backup of the files to XFS has no access control lists

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

Every second backup that is made by docs/backup.md's "Back up the files" has no access control lists, if $BACKUPS is on XFS. Nothing fails or warns.

After "Restore the files" from such a backup, a user whom a list barred can read the file, and the mask has become the group's rights. Default lists go too.
Right: a backup that is made and restored by the manual's steps has every file of its snapshot (P172), with its lists (P160).

## The cause

By reading: the manual's rsync line. XFS shows root each list a second time, as the attribute `trusted.SGI_ACL_FILE` or `trusted.SGI_ACL_DEFAULT`. With -X and --link-dest, rsync (3.5.0)
finds that on the earlier backup and not on the snapshot, and removes it from the new copy, which removes the list. Any source that is not XFS does the same.
With CONTROL=1 there is only one backup.

## What was tried

Nothing yet.

## The test

[`backup-drops-access-lists`](../../tests/bugs/lost/backup-drops-access-lists.py) is expected to fail.
