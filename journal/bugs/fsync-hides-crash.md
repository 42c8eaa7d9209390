+++
status = "fixed"
+++

# `fsync` succeeded for a file whose changes a crashed node had lost

## How it showed

A program appended to a file and closed it. The node's daemon died, and another took its place. The program opened the file again and synced it. That returned 0, and the append was gone.
After a fencing the sync would have failed. The developer who fixed [the same for `syncfs` and `umount`](umount-hides-crash.md) found it.

## The cause

The new daemon learnt only that its predecessor might have lost something, and not which inodes.

## The fix

Each daemon keeps a list of inodes beside its mark in `/run/glockworks` (`mount/src/cache/at_risk.rs`). The daemon that takes a dead mount's place starts with a loss for each,
so the next `fsync` of that file or directory fails, and so does one through each handle that was open by then.

- An inode is listed just before a change that is not durable is answered, and when a page of its mapping comes down. To have it open lists nothing.
- It is struck off before a sync can confirm its changes: at a sync or a synchronous write on this node, and before its lock goes to another. A review each second finds the other commits.
- A loss stays listed until an `fsync` has reported it, so it outlives a second crash, or a crash after a fencing.

To fail every file's first `fsync` would have been simpler. But databases stop when a sync fails, and most of them would have lost nothing.

## The test

`fsync-hides-crash` in `tests/bugs/lost`. It also shows that there is no alarm for a file that was synced just before the crash, on either node, or while it was open for reading and writing.
The audit's scenarios `kills` and `short` pass unchanged.

## The cost

Each file that lost changes fails one `fsync`, so a program that syncs several after a crash can fail several times, as after a fencing.
The error can be a false alarm if nobody had synced the change, but it became durable by itself within a second of the crash. An error that was given in that second may be given once more.

Each change costs an allocation and a look at a table, and an inode costs one write of 8 bytes to `/run` as it is listed and one as it is struck off. This was not measured.
A second small file stays in `/run` for each connection number that has been used. No format or protocol has changed.

## What is left

[Some losses are not listed](fsync-hides-lost-store.md), chiefly stores to a mapping that the daemon never saw.

A tester crashed a loaded node 100 times. All 19 losses were reported, and no synced file raised an alarm, but 151 unsynced files that had lost nothing did: about eight for each loss.
