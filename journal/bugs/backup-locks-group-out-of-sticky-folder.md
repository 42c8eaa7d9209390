+++
status = "fixed"
+++

# A backup took the group's rights off sticky folders

## How it showed

A model, as a tester of 0.7.0, found it. After the manual's backup and restore, each sticky folder with an access control list had `group::---`.

## The cause

Before rsync turns a new folder's sticky bit on, it sets the list with no rights for the group, and counts on `chmod` to give them back. With a list, `chmod` sets only the mask.

## The fix

Both of the manual's scripts make a second pass over the folders alone.

## The cost

One more walk of the folders in each backup.

## The test

`backup-locks-group-out-of-sticky-folder`, which runs the manual's own lines.

A second model attacked the fix with 189 folders, files and pipes, of nine modes and four lists, through two backups and a restore. Every mode, time and attribute came back.
