+++
status = "fixed"
+++

# `nice rm` of a cached file got the node fenced

## How it showed

An ordinary `nice rm` of a cached gigabyte, on a busy core, stopped the daemon for 11 s. The node was fenced, and root's unsynced write was lost.
The last `close` of a deleted file did the same.

## The cause

The kernel frees an inode, with all its pages, in whichever thread lets go of it last. Any notification about the inode waits meanwhile, and the event
loop sends some itself, because they must precede a reply.

## The fix

A worker drops the file's pages before an `unlink` or a replacing `rename` goes ahead. If the file is open, it does so before the reply to its last
release. What a slow program then frees is empty.

The thread that [lends processors](../a-hostile-user.md) no longer depends on the event loop. When the loop has been silent for half a second, it looks for
starved threads by itself.

## The test

`tests/bugs/users/nice-rm-fences-node.py` and `nice-close-fences-node.py`.

## The cost

By reading, a file that has lost one of several names loses its cached pages too, and does so at each last close for as long as the kernel keeps the inode.
A removal that fails has dropped them in vain.

## What is left

The loop can [still wait](event-loop-waits-for-starved-program.md) for a program that frees an inode in some other way.

## Attempts to break it

- A lookup of a name that another node had changed [still got the node fenced](idle-lookup-fences-node.md), which is fixed.
- A hundred programs at the lowest priority made, read, linked and removed files for 25 s on a busy core. The longest write by root took 0.5 s.
- Another node's removal of a hard link did no harm. By reading, it recalls the pages.
- By reading, dropping the pages loses no store: it is an ordinary recall, which writes dirty pages back.
