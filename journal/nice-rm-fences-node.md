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

The thread that [lends processors](a-hostile-user.md) no longer depends on the event loop. When the loop has been silent for half a second, it looks for
starved threads by itself.

## The test

`tests/bugs/users/nice-rm-fences-node.py` and `nice-close-fences-node.py`.

## The cost

By reading, a file that has lost one of several names loses its cached pages too, and does so at each last close for as long as the kernel keeps the inode.
A removal that fails has dropped them in vain.

## What is left

By reading, the loop can still wait for a starved program in three cases: it is preempted while it frees an empty inode; it reclaims memory; or it drops
the entry of a cached file whose other link lives on, after another node has removed that name. Only loans bound those waits.
