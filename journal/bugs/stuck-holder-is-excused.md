+++
status = "open"
class = "hangs"
issue = "**Others get `EIO`** if one recall hangs on a node that also has a long job (for up to a minute), or while the disk is slow for all (for up to ten minutes). Fence the node that `glockworks locks` names."
stories = ["slow_disks::a_disk_that_is_slow_for_all_does_not_excuse_a_hung_recall"]
+++

# Others get `EIO` while a node with one stuck recall is excused

## How it shows

Others get `EIO` if one recall hangs on a node whose other threads work, while that node also has a long job (for up to a minute) or the disk is slow for all (for up to ten minutes). Fence the node that `glockworks locks` names.

## The cause

A holder that is waiting is excused, so that only the end of a chain is fenced. The excuse does not ask whether that wait is what holds up the demote.

The background is in [Who is to blame for a late demote](../blame-for-a-late-demote.md).

## What was tried

The excuses that only one node has now end: [stalled flushes](own-flushes-stall.md), and [a slow data connection](slow-data-connection-is-kept.md). [A whole pool that hangs](hung-node-is-excused-too-long.md) is found whatever its excuses.

A trial also dropped the excuses of the disk and of long jobs once a recall had stood still for 3 s. It fenced nobody wrongly in 23 scripts of the simulator, 300 seeds of `queues`, and three runs with a reader on a link of 250 KB a second or less.
It was not kept, because none of those is known to have held a recall up for long, and a recall can honestly wait for a read.

A second trial counted a file's reads from the disk among the hindrances of its recalls (`fs::locking::recalls`), and then dropped those excuses. It came in two forms.

| The excuses are dropped | Result |
|---|---|
| Only while the node has its lease | The story below still failed. By reading, a disk that slow also makes the lease lapse, and each lapse excuses the node again. |
| Always | The story passed, and so did 167 other scripts of the simulator, the fixed seeds of `files` and `mounts`, and four scripts about held writebacks on real mounts. Nobody was fenced while two nodes fought over 24 mapped files, with the store paused twice for 15 s, or with all data 1.3 s late. |

So the second form works, but it is too wide to trust on so little testing, and was not kept. In those last two runs no recall stood still for 3 s, so they did not try the new rule.
By reading, a recall can still wait honestly with no hindrance counted: for a request that the supervisor holds during an outage, or for a read ahead that is queued behind those of other files.
A node that was fenced for that would lose its unsynced work, where today others get an error. What is left to try is to count those two waits as well, and to soak the result.
A later reading found a third such wait, which counting one file's reads would miss: a call can have this file's page locked while it faults on a buffer in another file, whose read is slow. Nothing more was built.

## The test

`a_disk_that_is_slow_for_all_does_not_excuse_a_hung_recall`, among the simulator's scripts, is expected to fail.
