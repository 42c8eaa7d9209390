+++
status = "open"
class = "hangs"
issue = "**A farm that is offered several times what its store's link can carry does far less than the link allows, and some calls fail** with `EIO` or `SIGBUS`. Nothing synced is lost. Ease the load until the link is mended."
races = ["slow-link-to-store-jams-farm"]
+++

# A slow link to the store jams the farm

## How it showed

[On separate machines](../the-farm-on-separate-machines.md#with-a-worse-link), at 124f3ef7, the store's host took half of its cores. Two minutes before the run, its bare link had carried 58 MB/s out and 39 in, or about 300 tasks a second.
96 nodes were offered 1,500 a second for 15 s, with cold caches.

No task ended in the first 8 s, and only 45 a second over the 15. The last ended after 41 s. A bare round trip to the store took 178 ms.
On 25 nodes, 35 processes failed: 22 with `EIO` on one of two frames, and 13 with `SIGBUS`. The nodes logged `the disk or another node does not answer` for two inodes, and `failing a call, since one behind it is out of time`.

Nobody was fenced, every answer was right, and `fsck` was clean. The longest phase of a task took 36 s, but a phase is several calls, so whether one outlasted 30 s is not known.

## The cause

It has not been traced. Most of the wait was in writing tiles. For each task done there were 642 waits for locks and 121 calls to nodes, against 13 and 17 when the farm keeps up. Few of the tasks that began had ended by then, which raises those counts.
[An earlier overload](../where-the-time-goes.md#with-a-worse-link-to-the-store) on a bad link looked the same, with 462 locks.

## What was tried

[Runs of pages](../runs-of-pages.md), and keeping a page until its thread has run, did not end it. In one run of the script each, on a crowded machine, 250 tasks ended and 149 processes failed, against 205 and 181.
The store sent 92 and 85 MB, which takes its link about as long as the run, and the slowest tasks took about 30 s. So the link is full, and calls probably run out of time in its queue. Nothing lets begun work go before new work.

## The test

[`slow-link-to-store-jams-farm`](../../tests/bugs/hangs/slow-link-to-store-jams-farm.py) shows the errors on one machine, with 8 nodes, 256 processes and the store's link at 20 Mbit/s each way. It does not judge the rate.
In one run the store sent 110 MB, which is all that the link could carry, for 226 tasks. That is 490 KB for each, with the first reads of 8 textures, the failed tasks and the final check. With 160 processes, 1 run of 11 had errors.
