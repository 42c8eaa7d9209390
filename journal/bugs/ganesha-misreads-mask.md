+++
status = "fixed"
+++

# NFS-Ganesha lets in a user whom only a list's mask bars

## How it shows

It was found by widening the test of lists for Ganesha 5.9. A file has `user:artist:r--`, `mask::-w-` and `other::r--`. The mount refuses the artist, and NFS versions 3 and 4 do not.

## The cause

By reading: Ganesha turns the list into NFSv4's entries. It denies a right that the user's entry lacks, but not one that only the mask takes away. So the user gets what others have.

## The fix

The node refuses Ganesha any open of a file or folder that has a list whose mask lacks a right that others have. Ganesha opens a file to read its list, so it serves nothing of it.
Showing it a list with the mask worked in was not built: the kernel keeps one copy of a list for all programs.

## The cost

[Such a file is refused to every NFS client](nfs-refuses-narrow-mask.md). One that Ganesha has open [is not yet protected](ganesha-misreads-new-mask.md).

## The test

[`ganesha-misreads-mask`](../../tests/bugs/users/ganesha-misreads-mask.py) showed it before the fix, and passes now. With `LOCAL_DISK=FOLDER` it shows on ext4 too.
