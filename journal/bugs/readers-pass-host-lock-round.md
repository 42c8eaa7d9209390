+++
status = "fixed"
+++

# A file's readers passed its host lock round for ever, and were fenced

## How it showed

The disk's round trip was 60 ms, and one node set an extended attribute of a hot file. The file's readers on other nodes stood still for 10 s, and were fenced.
[An outside recorder](../promise-checks.md) saw two nodes of five fenced at once, with no other fault.

## The cause

A host whose inode is called back takes no more reads or appends from others, since they need its pages. So each caller took the host lock, to do its own work.
That work is several steps, and it kept the lock only during each. The first step reads the inode from the disk. By then the next caller had asked for the lock,
so the second step was refused, and the call began again. Appends, and finding where pages lie, had the same flaw.

## The fix

A node's own work keeps the host lock from its first step to its last (`Site::stay`). It lets go only to wait for pages, whose holders may need a host to write them back.
It then takes the lock back while it holds the pages, which is the order that every write keeps. A move between two directories is as before, since it waits for a second inode.

That alone still got nodes fenced in the simulator. By reading, the turns were too short to count as waits, and together took longer than a demote may.
So each handoff that a call takes part in now counts as progress of the inode's demote, for a minute at most.

## The test

`calls_end_though_each_of_their_nodes_must_become_the_host` in the simulator, for reads and appends, and [`readers-pass-host-lock-round`](../../tests/bugs/stuck/readers-pass-host-lock-round.py).

## The cost

By reading: a host hands over only when its own calls that have begun are done, which can be one more read of the disk. A call that lost the lock while it waited for pages takes it back,
where it would have been sent to the new host.

## What is left

While the inode is called back its callers are still served one after another, each with a handoff.

## Attempts to break it

The script shows the fencings on the code before the fix. With the fix nobody was fenced, but its programs got `EIO` [for another reason](slow-loop-taken-for-overdue-call.md).
By reading, taking the host lock back while holding pages cannot deadlock, since work that keeps that lock lets it go before it waits for any page. Handoffs excuse a demote for a minute at most, and only while they go on.
