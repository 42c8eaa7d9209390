+++
status = "fixed"
+++

# The purge deleted files that were read on a read-only or `noatime` mount, or through an overlay

## How it showed

A model, as a tester of 0.7.0, found it. The first two were in the manual's small print. The third was a lead from reading.

## The cause

Those opens were not recorded. An overlay adds `O_NOATIME` to every open beneath it.

## The fix

A mount's options no longer count, and the code that read them is deleted. Only a snapshot's node records nothing. `O_NOATIME` is honoured unless the caller's stack shows an overlay, or cannot be read.

A separate time of use would keep `noatime` exact. It was not built, since it needs a new field in the inode, and the witness has room for one time. So P67 changes, and `noatime` has no effect, as on an NFS client.

## The cost

One look at the stack for each `O_NOATIME` open of a file whose time is a day old.

## The test

`purge-takes-files-read-quietly`. `find-picks-files-just-read` now expects those opens to be recorded.

A second model attacked the fix with reads by NFS 3, NFS 4 and SMB, which are all recorded.
