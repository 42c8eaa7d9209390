+++
topic = "disk"
+++

# Thirty million files

The volume was really built: 30 million files on 40 TiB, in 37 minutes through 16 nodes and in 23 GB of the host's disk. The figures are in
the [earlier measurements](earlier-measurements.md#the-full-volume-at-4aadbd8-and-d1d24f3). The main job, recovery and fsck did not notice its size. What did was a node that had *seen* many files.

## A mount that has cached millions of inodes

The kernel keeps every inode that it has looked up until memory is short, and whoever lets go of a mount last frees them all. A node that replaced a dead
mount did that on its one thread, after it had joined. With 300,000 inodes it took 2.9 s, and the lease lapsed. Freeing 30 million was seen to take minutes.

- *Unmount from a blocking thread.* Reasoned: the lease survives, but the new mount waits.
- *Have the kernel forget an inode when its lock is evicted.* Reasoned: a notification for each, which can block on the directory.
- *Hold a descriptor across the unmount, and close it on another thread* (9dd912f). Built: after a like scan, mounting took 0.3 s instead of 3.1, and the thread ran for 2.5 s more.

A node that stops now leaves the cluster before the freeing, and `down` waits for it. **Neither was shown at 29 million inodes.** The remount took 0.37 s there, but another
mount namespace on the machine had a copy of the mount, and so was the last to let go.

One run of the mount's tests then hung in the test that freezes a new daemon. By reading, the order that starts the supervisor's watch was only queued, so a
daemon could answer calls and be frozen before it left. Now it is acknowledged first (4aadbd8). Four more runs before that change did not repeat the hang, so the cause is not proven.

## Prefetching for a caller that goes elsewhere

24 `find`s on one node managed 3,300 files a second, for 13,000 reads. I first blamed the allocator, which led the profile. Stopping the one `find` that was in the
directory of a million gave 9,000. `find` sorts a large listing by inode number, so every second lookup missed and fetched the listing's next 256. Now a large directory's first
unused batch is its last (51506cd): in the simulator, 300 lookups take 416 reads instead of 1,617. That `find` still pays two round trips for each file.

## An evenly full volume

At 90% full the main job ran at 0.62 to 1.06 of its rate on an empty volume (five pairs, on a very busy machine), with 7 to 13 more reads for each task. A search took a group at once only
if an eighth of it was free. None was, so every group cost a glance at 266 headers. And the spare group was fetched on falling below a quarter, which a node never rose above.

Both marks now follow what the last group gave (51506cd). A fixed lower mark, only reasoned about, would take scraps from a volume that has whole groups free. In the simulator
400 MiB take 523 reads instead of 13,462, and the main job ran at 0.89 to 1.04, with 3 to 5 more reads for each task.

## Memory

A node that scanned for 43 minutes reached 245 MiB early on and stayed there, so nothing leaks. It reached 270 when the scan was paused and resumed beside the main job. By reading, the one
part that grows with the *rate* of lookups, and not with the budget, is the mount's record of what the kernel caches, which lasts 4 to 8 s. Its entries are now boxed (d1d24f3), so that the
table's spare room is small. That gain was not measured by itself, and a node several times as fast could still pass its limit. Empty records [now go with their locks](bugs/scan-exceeds-memory-budget.md).

## A key that was left behind

A node that was stopped while it waited to be admitted left its key on the disk, and a running cluster did not remove it. Two did so here, having the wrong protocol
version. fsck then said that the volume was in use by that many nodes. Such a node [now withdraws its key](errors-that-outlasted-their-cause.md), and if it is killed, [`--fence-crashed` removes it](bugs/key-outlives-its-node.md).

## What did not help

Unpacking a tree makes ten requests for each entry, and a profile of `populate` was led by sleeps and wakes. So I had the daemon poll for 150 µs after each request of a
long run from one thread. On the busy machine it was slower: `tar` took 6.6 and 8.1 s against 5.9 and 7.1, and `rm -r` 3.4 and 2.8 against 1.9 and 2.5. No idle machine was to be had, so it was dropped.

The directory of a million is still made by one thread, beside the rest. It was done within the same 37 minutes.

## Measuring on a busy machine

Taking turns gave ratios from 0.62 to 1.35 for volumes that cost the same processor time for each task. Running both clusters at once on the same cores gave 1.01 and 1.08. But then the
processors are the limit, which can hide a longer wait for the disk.
