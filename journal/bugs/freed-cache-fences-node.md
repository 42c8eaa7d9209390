+++
status = "fixed"
+++

# A starved program freed a large inode, and the node was fenced

## How it showed

A program read 500 MiB of a file that another node had renamed. A starved one then looked for the old name, on a node that could lend it no processor. The daemon's one thread waited for it in the kernel, and the node was fenced in three runs of three.

## The cause

Whoever lets go of an inode last drops its pages, and every notification about that inode waits meanwhile. A program does so when it finds that a name has changed, or when it reclaims memory.

## The fix

Once a file has been given 16 MiB of pages, the daemon holds its inode, until it has recalled them all itself (`machine::anchors`). It does that with an `inotify` watch, since a descriptor would keep the file system mounted.

## The test

[`freed-cache-fences-node`](../../tests/bugs/stuck/freed-cache-fences-node.py).

## The cost

By reading: one `inotify` instance for each daemon, and a watch for each such file. Its inode stays in the kernel for as long as the node keeps its lock, though its pages can be reclaimed.

## Attempts to break it

A held file of 64 MiB was removed in eight ways: by `unlink` or by a rename over it, on either node, after a second name had gone, and before it was cached through an open descriptor.
Each time its space came back within 1.1 s, and the watch had gone. A plain unmount with a held file took 43 ms.

By reading: the watches count against root's `max_user_watches`, and only the number of cached locks limits them. A user who reads that many large files leaves root's other programs none until the node gives up those locks.

## What is left

[A smaller file](event-loop-waits-for-starved-program.md) is not held, and nor is any once root has no watches or instances left.
