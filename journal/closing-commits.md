+++
topic = "files"
+++

# `close` commits what was written

**Conclusion.** A `close` of a writable handle returns when the file's writes on that node are durable, as on NFS. What a crash can still lose belongs to a job that died with its file open.
A later opener is then like a program that starts after a reboot, and nothing more is done to tell it.

## The problem

A node answers a write that only it has, and then dies. Each fix had [widened who is told](a-record-of-losses.md). But a render farm's next job only reads, so no report reaches it.
[`closed-frame-is-lost`](../tests/bugs/lost/closed-frame-is-lost.py) shows that: a job closes its frame and ends well, and the frame is gone.

## The options

| Option | Built in | Result |
|---|---|---|
| Enter every write in the record | 5fa63c3a | [Undone](bugs/lone-writer-hides-loss.md#what-was-tried): two commits for a write and an `fsync` |
| Commit every write | Not kept | Writes of 8 KiB fell from 19,000 to 5,257 a second, in one run. It would have deleted most of the record |
| Answer no write until the disk has it, or has its writer's entry | 9b2c37a2, reverted | It ends `lone-writer-hides-loss`, and a lone write's `fsync` is free. But a write under a cached lock then waits for the disk. That broke seven scripts: four need such a write to succeed in an outage, and three need one to be lost |
| Tell every sync of a dead node's possible loss | 5b652e89, reverted | It ends `later-writer-misses-loss` and `shared-page-hides-loss`, in 80 fewer lines. With a node killed under the main job on 8 nodes, healthy nodes' jobs failed in 1 of 6 runs, against 0 of 6. By reasoning, on 96 they nearly always would |
| Mark files when a journal is replayed | No | It cannot be exact. A store sends no request, so a dead node's clean page looks like its dirty one |
| **Commit at `close`** | | It prevents the loss, and the main job has synced by then |

These are turns a second in two runs, from a build that is not fit for timing, on four shared cores, with the volume in memory. A real disk makes each commit dearer.

| | Before | [Whole long writes](bugs/long-write-is-split.md) and 9b2c37a2 | And the commit at `close` |
|---|---|---|---|
| A write and an `fsync` | 4,457, 4,220 | 4,831, 4,442 | 4,954, 4,630 |
| Three writes and an `fsync` | 2,610, 2,508 | 1,891, 1,928 | 1,909, 1,889 |
| Writes of 8 KiB | 19,172, 19,292 | 18,169, 17,660 | 17,418, 17,293 |
| Create, write, close | 2,344, 2,331 | 2,151, 2,035 | **1,413, 1,280** |
| Truncate, write, close | 1,688, 1,685 | 1,574, 1,620 | **879, 824** |

The main job ran on 8 nodes at 100 tasks a second. The cluster spent 16.9, 16.3 and 15.6 ms on a task before, and 16.0, 15.1 and 16.2 with the commit at `close` and the other prototypes for the kernel's edge.

## The rules

- A hot file's `write` is on two nodes before it is answered, so a `close` of a log waits for nothing.
- Stores to a hot file's mapping are on one node until the host has them. The prototype passed over those, and a handle that can be mapped now waits for them.
- A file that was only created, truncated or allocated [is committed too](bugs/closed-truncate-comes-back.md), since 0.8.0.

## The cost

`tar` pays a commit for each file. A `close` in an outage of the disk waits, and gives `EIO` after 25 s.

## A child's close

At first any close of a copy of the descriptor committed, so starting a program waited for the disk. Now **a close leaves the commit to the opener, if only that has written through the handle and it has yet to close it** (`mount::handles::authors`).
The kernel names the table of descriptors in each write and flush, so this needs no look at the caller. That process's own close, or its end, commits. If [another has written](bugs/openers-close-commits-nothing.md), or a mapping has been stored to, every close commits.

To spare only a close that an `exec` makes was not built. `/proc` cannot be read safely then, and Python's children close their descriptors by themselves.
[`child-waits-for-parents-writes`](../tests/bugs/hangs/child-waits-for-parents-writes.py) is the test.

## Tests that changed

Several tests of losses wrote a file and closed it, and so no longer lost anything. Their verdicts are the same.

| Tests | Now |
|---|---|
| `remount-hides-loss`, `umount-hides-crash`, `umount-of-dead-mount-hides-crash`, and the guests `losses`, `dead-handle`, `detached` and `detached-frozen` | Lose new names |
| `rename-publishes-lost-write`, `sync-hides-other-nodes-loss`, `syncfs-confirms-nothing`, `what_syncfs_confirmed_survives_the_nodes_death` | Leave the files open |
| `a_strangers_syncfs_does_not_use_up_the_error_of_a_program_whose_child_lost_a_change` | Loses a truncate |
