+++
status = "open"
class = "hangs"
issue = "**A node can stand still, and be fenced** if a program loses its processor while it frees a small inode, and no loan of a processor reaches it. Let every cgroup use real time."
races = ["event-loop-waits-for-starved-program"]
+++

# A node can stand still, and be fenced

## How it shows

A node can stand still, and be fenced if a program loses its processor while it frees a small inode, and no loan of a processor reaches it. Let every cgroup use real time.

## The cause

The kernel makes a notification wait for an inode that is being freed, and the daemon's event loop sends some itself. A program frees one when it finds that another node has
renamed the file, or when it reclaims memory.

The background is in [`nice rm` of a cached file got the node fenced](nice-rm-fences-node.md).

## What was tried

A removed file's pages are dropped first, a starved program that frees an inode gets [long loans](idle-lookup-fences-node.md), and the daemon [holds each inode that has 16 MiB cached](freed-cache-fences-node.md).
So a program frees an inode in a few milliseconds of its own time. To hold every inode would need a watch for each, and keep them all from being reclaimed.
One fix is left to try: sending notifications about inodes that no request pins from a worker. The recalls of that inode would still wait, and would need an excuse.

## The test

[`event-loop-waits-for-starved-program`](../../tests/bugs/stuck/event-loop-waits-for-starved-program.py) is expected to fail, though it mostly passes by chance. Its daemons [may lend no processor](../refusing-an-unfit-machine.md#the-tests).
