+++
status = "fixed"
+++

# `getcwd` kept the path of a removed directory

## How it showed

After an `rmdir` had returned, `getcwd` still gave the directory's path on a node that had been paused for 3 s. If the remover crashed just after its commit, every other node kept the path until the directory was next used.

## The cause

`getcwd` sends no request, so the remover [tells the other nodes](../removed-but-still-held.md#directories). It waited only a second for each, sent nothing again if a connection broke, and said nothing until it had committed.

## The fix

An announcement is sent until it is answered, or its node is out. The remover still keeps its locks for at most a second. It then waits without them, and returns only when every node has answered or is out.

The other nodes are also warned before the removal. One whose kernel knows the directory, and that hears no more for a second, looks at the directory itself.

## The test

[`getcwd-keeps-removed-path`](../../tests/bugs/wrong/getcwd-keeps-removed-path.py), and the first two of the simulator's scripts in `working_directories.rs`.

## The cost

These are by reading, and apply only to a directory whose lock has left its node. Its removal takes a second round of messages to all nodes, and the protocol has one more message.
While any node is silent, such a removal waits until that node is marked dead, which takes about 5 s. The kernel has the parent locked meanwhile, so changes and uncached lookups in the parent wait too, on the remover's node only.
If the masters cannot mark the node, the call gives `EIO` after 25 s, though it has taken effect.

## What is left

[A node that is out](getcwd-on-fenced-node.md) cannot be told. A node answers after a second even if its own threads have not yet had the kernel discard the entry, since one may be queued behind a removal that waits for the asker.

## Attempts to break it

Each figure is from one run.

- With one of four nodes stopped, two others removed directories in one parent, while a fourth call moved one and a fifth made a file there. All ended within 4.8 s, without an error or a stale name, and only the stopped node was fenced. After a `kill -9`, no removal waited.
- A user who kept the parent locked on another node did not slow a removal.
- With 24 nodes that had all walked them, four trees of 121 directories were removed at once in 2.7 s, where it had taken 1.9 s. That compares a development build with a release build. It was not tried with 96 nodes.
