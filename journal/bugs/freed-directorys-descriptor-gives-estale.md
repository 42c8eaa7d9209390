+++
status = "fixed"
+++

# An open directory that was removed while its node was fenced gives `ESTALE`

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

The descriptor of a directory that was removed while its node was fenced gives ESTALE and ENOENT for calls on attributes, and not EIO.

A node is paused until it is fenced. Another node removes a directory that is open there. After the node has rejoined, `fgetxattr`, `flistxattr`
and `fchmod` give ESTALE and ENOENT. Right: EIO, as for a file. P27 allows only that, and no local descriptor gives either (P19).

## The cause

`explain_freed` in crates/mount/src/names/retries.rs gives EIO only for an inode that is in the table of open files, which has no directories.
So it takes the call for a path's lost race, which the kernel is meant to start over.

With CONTROL=1 the node is not paused.

## The fix

A call on the attributes of a freed directory gives `EIO` while that is open on the node. Calls on names in it still give `ENOENT`, as in any removed directory.

## The cost

None.

## The test

[`freed-directorys-descriptor-gives-estale`](../../tests/bugs/answers/freed-directorys-descriptor-gives-estale.py) showed it on release 0.5.0, and passes now.
