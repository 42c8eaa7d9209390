+++
status = "fixed"
+++

# Every second backup of the files to XFS has no access control lists

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

Every second backup that is made by docs/backup.md's "Back up the files" has no access control lists, if $BACKUPS is on XFS. Nothing fails or warns.

After "Restore the files" from such a backup, a user whom a list barred can read the file, and the mask has become the group's rights. Default lists go too.
Right: a backup that is made and restored by the manual's steps has every file of its snapshot (P172), with its lists (P160).

## The cause

The manual's rsync line. XFS shows root each list a second time, as the attribute `trusted.SGI_ACL_FILE` or `trusted.SGI_ACL_DEFAULT`. With -X and --link-dest, rsync (3.5.0)
finds that on the earlier backup and not on the snapshot, and removes it from the new copy, which removes the list. Any source that is not XFS does the same.
With CONTROL=1 there is only one backup.

## The fix

Both rsync lines leave those attributes out. `-A` still copies the lists. The steps now also unmount and delete their snapshot if rsync fails.

## The cost

Operators must change their own copies of the line, and older backups stay as they are. The finder also saw a sticky directory with a list come back with `group::---`, which is not traced.

## The test

[`backup-drops-access-lists`](../../tests/bugs/lost/backup-drops-access-lists.py) showed it on release 0.5.0, and passes now.
