+++
status = "fixed"
+++

# A node that is stopped while the masters are away cannot leave

## How it shows

A model found it, as a tester of [syncs that wait](../noting-the-disks-marks.md#syncs-that-wait). Kill every master, and unmount. The node waited 20 s, ended with `its locks or the disk kept it from leaving`, and was fenced when the masters came back.
Release 0.7.0 does so once the masters have been away for some seconds. Since `umount` waits 25 s for its sync's notes, it had come to do so every time.

## The cause

Nodes try for the caretaker's lock every 2 s. A request stays in the client until it is answered, even when cancelled, since a grant may be on its way. A leave waits until the client is empty.

## The fix

After 1.5 s a leaving node forgets the requests that nobody waits for, if it holds nothing of that lock and does not hear its master (`Client::forget_requests_to`). A late grant is ignored, and ends with the membership.
A request about an inode that the node has in memory still ends the leave, in `release_inodes`, after a last commit.

`umount` still fails with no master, as any sync does. To let it succeed was considered, and would confirm changes that an old copy could take back.

## The cost

None for a task.

## The test

[`node-cannot-leave-without-masters`](../../tests/bugs/stuck/node-cannot-leave-without-masters.py) failed without the fix.
