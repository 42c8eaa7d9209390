+++
status = "fixed"
+++

# A backup of the files misses renames among files of one size and time

## How it showed

An independent tester of the operator's tools found it, at 64a21240. It takes no fault.

Frames of one size come out of a `tar`, which keeps whole seconds. After a backup they are renumbered with `mv`. Every later backup by [the manual's steps](../../docs/backup.md#backing-up-the-files)
has the old frame under each name that stayed in use, and so has the restored volume. Nothing fails or warns. That breaks P172 and P332.
If each frame has a second of its own, the backup is right.

Two names of one file that are parted by `cp -p` and `mv` also stay linked in the next backup, and in the restored volume.

## The cause

rsync's `--link-dest` goes by name, size and time of modification. The manual asks for `--checksum` only where programs change files and put their times back, and here none does.

## The fix

The manual's rsync line has `--checksum`. That leaves the parted names, whose bytes are equal: rsync links each to the last backup, where they are one file, and never breaks a link.
So the steps count the files of the snapshot and of the backup. If the backup has fewer, its files that have several names are copied afresh.

Copying those in every backup would be shorter to write, but a farm that links its caches would store them again each night.

## The cost

Each backup reads every file and its last copy, and walks both trees once more. It was not timed. For a large volume, [back up the disk](../../docs/backup.md#backing-up-the-disk).

## The test

[`backup-keeps-renamed-files-old-bytes`](../../tests/bugs/lost/backup-keeps-renamed-files-old-bytes.py) runs the manual's own lines. The parted names were added to it with the fix.
