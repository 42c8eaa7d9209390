+++
status = "fixed"
+++

# A holder outlives its detached node

## How it showed

An independent tester, with the recorder, found it while reading the code for the recorder's unmounts. A job has its lock file open. The operator runs `umount -l` and mounts the folder again.
The job then takes its `flock`, which goes through the old node. That node's daemon is killed, and a program on another node gets the lock, writes and syncs.
Nobody kills the job. Eight seconds later it writes its output by path, through the new mount, over the data of the program that has the lock.
`SIGTERM` to the old daemon does the same (`STOP=1`, 1 run of 1), and that is how an operator would be rid of it.

It showed in 3 runs of 3. Without the detach and the new mount, the job was killed in 3 of 3.

## The promise

P30 and P260: no two hold conflicting locks, and whoever loses one is killed before its machine serves any call. Synced data is overwritten.

## The cause

In release 0.5.0: Only a daemon that starts on a folder kills the last one's holders (`Mount::prepare` in `crates/mount/src/mount.rs`). Here the successor is running already.
`tend` starts no other, since the folder is not its own any more, and `LockedFiles::keep_for` has replaced the old list's name. The supervisor and a clean stop kill nobody.
By reading, a fence agent hides the crash, since no proof comes, but not the clean stop.

## The fix

[A node kills its own holders as it goes](holder-outlives-absent-node.md). Its supervisor and undertaker keep the list open, so it needs no name.

## The cost

None beyond that fix's. If all three of a detached node's processes are killed after a new mount has replaced its list, [nobody kills its holders](detached-job-outlives-lock.md).

## The test

[`holder-outlives-detached-node`](../../tests/bugs/lost/holder-outlives-detached-node.py) fails without the fix.
