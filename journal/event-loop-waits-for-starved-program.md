# A node can stand still, and be fenced

**This bug is open.**

## How it shows

A node can stand still, and be fenced, while a starved program frees an inode or reclaims memory, if no loan of a processor reaches it. Leave the daemon `CAP_SYS_NICE`.

## The cause

The kernel makes a notification wait for an inode that is being freed, and the daemon's event loop sends some itself. This is by reading.

The background is in [`nice rm` of a cached file got the node fenced](nice-rm-fences-node.md).

## What was tried

A removed file's pages are now dropped first, which ended the long waits. Only loans bound the others.

## The test

None has been written yet. A program must lose its processor within the few microseconds that freeing an empty inode takes.
