+++
status = "fixed"
+++

# Watchers heard of the daemon's own opens

This was what remained of [the false close](mapping-gives-false-close-event.md) and [the scanner's stall](scanner-stalls-node.md).

## How it showed

Before Linux 6.16 the daemon opens a file to [catch each writable page](../waiting-for-copies.md#pins), and at each recall. inotify reported an open, a read and a close, and a scanner could hold the recall up.
We had taken newer kernels to be cured. But there too a `syncfs` opens each file that has writable pages, and a test showed the same events on 7.3.

## The fix

The kernel exempts one kind of descriptor from all events: that which comes with a fanotify event. So the daemon opens the file through a private copy of the mount, which it watches for permission events.
A second thread keeps the event's descriptor and denies the open. Our class is asked before a scanner's, and a denied open is reported to nobody. The code is `machine::linux::quiet`.

| Option | Against it |
|---|---|
| Copy the program's descriptor with `pidfd_getfd` | Programs close it after `mmap`. Its reads are reported too, and from 6.6 on they bypass the page cache |
| Go through the program's mapping | That gives copies of the bytes, and not the page |
| Watch the inode, and not a copy of the mount | Programs' opens would wait for the daemon too, even while it is frozen |
| Keep one copy of the mount | An unmount would not end the file system |
| Catch the page by `RETRIEVE` before its fill is answered | Debian's 6.12 passes over a page that is not up to date, by its source |
| The same just after the answer | The reply waits in the queue of requests, so programs get a long start. Each miss fails a sync |

None of those was built.

## The cost

Each such open makes and drops a mount, and they go one at a time. From 6.16 on, only `syncfs` pays. An older kernel that has no permission events is refused.
A node that can get no fanotify group opens the file as before, since a recall must not fail. Root may have 128 by default, and a node takes one.

## What is left

Every open breaks a write lease, and so does this one. Leases are granted only if `allow_file_leases` is set, and [this is listed](syncfs-breaks-write-lease.md).

## The tests

[`guest/watchers`](../../tests/guest/watchers.sh) has inotify, and a scanner that never answers. It and [`syncfs-gives-false-close-event`](../../tests/bugs/wrong/syncfs-gives-false-close-event.py) fail without the fix.
[`daemon-opens-mapped-file`](../../tests/bugs/wrong/daemon-opens-mapped-file.py) tests an earlier cure: from 6.16 on, a late store is merged with no open at all (`merge_without_a_fill`).
