+++
status = "fixed"
+++

# A hung node was excused by waits that had nothing to do with it

## How it showed

A daemon's pool of blocking threads hung while its disk was slow. Another node's writer got `EIO` after 25 s, and nobody was fenced.
Under the audit's `hang-daemon`, with no other fault, another node once waited for 10.07 s.

## The cause

A wait for the disk, or a long job, excuses all of a node's late demotes. One long job, `tell_own_kernel`, itself waits for the hung threads.
Neither excuse can be dropped when a recall stands still, since a recall can honestly wait for a read.

## The fix

While one callback stays unanswered, the node [calls the roll](hung-node-holds-up-chown.md) of its recall threads once a second. If none answers for 5 s, it gives up, whatever its excuses.
It does not while it has no lease, since all of them may then be waiting for the disk.

## The test

`tests/bugs/stuck/hung-node-hides-behind-slow-disk.py` and `stuck-holder-is-excused.py`. Both show the bug without the fix.

## The cost

By reading: each node has one more timer, four times a second. A node whose recall threads all get no processor for 5 s while a lock is wanted gives up, where an excuse might have saved it.

## What is left

[One thread that hangs](stuck-holder-is-excused.md) is not found by a roll call.

## Attempts to break it

The audit's `hang-daemon` passed four times, with waits of 7.6 to 9.1 s. The script passed twice beside four to six other farms on four cores, and no other node gave up.
By reading, recalls that wait for pages cannot keep a roll call waiting, since their pool grows to 4,096 threads.
