+++
status = "fixed"
+++

# Each overwrite of a shared file cost two calls for every node

## How it showed

A model, as a tester, had all nodes run `echo $STATE > status`. One overwrite cost 15 calls between nodes on 4 nodes, and about 200 on 96. On 1,000 mounts `open` gave `EIO`.

## The cause

The kernel opens a file before it truncates it. An open needs only a shared lock, so all nodes opened at once, and queued for the exclusive one as [watchers](../telling-readers-of-growth.md). Each was told of every shrink and growth ahead of it, and its review of each shrink took the lock from the writer.

## The fix

They now queue before they are watchers. An open for writing only, whose caller is seen to have passed `O_TRUNC`, first takes the exclusive lock, as its truncate would. It keeps that until it closes or locks the file, or for 20 ms (`mount::session::opening`).
One that finds the lock here and called back waits for the node's next turn, so no chain of programs can keep it. No rule of sizes has changed: a program that is not seen, or is too slow, is a watcher as before.

| Option | Against it |
|---|---|
| Have a host join the waiting truncates into a group | No host makes a file shorter, and every node's record of a hot file's size relies on that |
| Do not tell a node whose truncate is waiting | Its kernel's size would be wrong if the truncate failed. The nodes that wait to write would still be told |
| Let the kernel send `O_TRUNC` with the open | The kernel would then cut its pages with no [notice](../notice-of-a-truncate.md) |

None of those was built. On 48 nodes an overwrite went from 80 to 92 calls, in three runs, to 2.7.

**My first version slowed `exec 9>lock; flock 9`,** whose file stays open and is never written. A burst from 24 nodes took 24 ms for each, against 5.5. I then cut a turn on an empty file to 2 ms, and left one that was hot too to its host (a079d387, 48b1681c).
But an overwritten file is often empty, and two trials in five fell back to 70 calls. So a request for a file lock ends the turn instead.

## The test

[`overwrites-cost-grows-with-nodes`](../../tests/bugs/stuck/overwrites-cost-grows-with-nodes.py) counts the calls.

## The cost

An open for writing only, without `O_APPEND`, reads `/proc` once unless the lock is here and unwanted. A task makes no such open.
Programs that all truncate one file, and neither close nor lock it, take 20 ms each. So the last of 96 nodes starts 2 s late.
A hot file that is empty used to be truncated by its host. Each such open is now a handoff.

## What is left

Nodes that really have the file open are told of each change, as they must be. So are those that overwrite by `O_RDWR`, `creat` or `ftruncate`.
