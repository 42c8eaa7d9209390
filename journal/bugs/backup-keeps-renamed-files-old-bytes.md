+++
status = "open"
class = "lost-data"
grave = true
issue = "**A backup of the files keeps the old bytes under a name that another file of the same size and time has taken**, as when frames from a `tar` are renumbered. Add `--checksum` to the manual's rsync line."
scripts = ["backup-keeps-renamed-files-old-bytes"]
+++

# A backup of the files misses renames among files of one size and time

## How it shows

An independent tester of the operator's tools found it, at 64a21240. It takes no fault.

Frames of one size come out of a `tar`, which keeps whole seconds. After a backup they are renumbered with `mv`. Every later backup by [the manual's steps](../../docs/backup.md#backing-up-the-files)
has the old frame under each name that stayed in use, and so has the restored volume. Nothing fails or warns. That breaks P172 and P332.
If each frame has a second of its own, the backup is right.

Two names of one file that are parted by `cp -p` and `mv` also stay linked in the next backup, and in the restored volume.

## The cause

rsync's `--link-dest` goes by name, size and time of modification. The manual asks for `--checksum` only where programs change files and put their times back, and here none does.

## The test

[`backup-keeps-renamed-files-old-bytes`](../../tests/bugs/lost/backup-keeps-renamed-files-old-bytes.py) runs the manual's own lines.
