# A node can stand still, and be fenced

**This bug is open.**

## How it shows

A node can stand still, and be fenced, while a program frees an inode that has tens of gigabytes cached, or a smaller one if no loan of a processor reaches it. Leave the daemon `CAP_SYS_NICE`.

## The cause

The kernel makes a notification wait for an inode that is being freed, and the daemon's event loop sends some itself. A program frees one when it finds that another node has
renamed the file, or when it reclaims memory.

The background is in [`nice rm` of a cached file got the node fenced](nice-rm-fences-node.md).

## What was tried

A removed file's pages are now dropped first, and a starved program that frees an inode gets [long loans](idle-lookup-fences-node.md). A whole cure needs the daemon to
hold the last reference to each inode that has many pages, which has not been tried.

## The test

[`event-loop-waits-for-starved-program`](../tests/bugs/stuck/event-loop-waits-for-starved-program.py) is expected to fail, though it may pass by chance. Its daemons lack `CAP_SYS_NICE`, and 500 MiB are then enough.
