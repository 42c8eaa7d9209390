+++
status = "open"
class = "hangs"
issue = "**Programs cannot be killed** if a node's daemon, supervisor and undertaker are killed together. Start the node again, or run `umount -f`."
races = ["killed-node-leaves-unkillable-programs"]
+++

# Programs cannot be killed

## How it shows

Programs cannot be killed if a node's daemon, supervisor and undertaker are killed together. Start the node again, or run `umount -f`.

## The cause

A thread of the daemon that waits for a page cannot be killed, and keeps the device open. So the kernel never ends the connection, and the read that holds the page is never answered.
On Linux 7.3 a notification that drops pages can be killed: its stack shows `invalidate_inode_pages2_range_killable`. One that raises a size cannot, since `fuse_notify_store` locks a page with `filemap_grab_folio`.
It locks none for a store of no bytes, but then `fuse_write_update_attr` raises nothing.

The background is in [The supervisor](../the-supervisor.md).

## What was tried

[Whatever restarts the node now frees them](abandoned-mount-blocks-restart.md). They stay stuck if nothing does, and under systemd until the unit is stopped if the stuck thread is the daemon's.

Six ways that need no survivor were weighed. The two likeliest were then built into a small FUSE server, whose store waited for a page that a read had locked when all of its processes were killed.

| Way | Result |
|---|---|
| Neither | The program could not be killed. |
| Requests are read through a clone of the device, and notifications are sent from another file table | A read that the server had taken failed, and everything ended. But with the read still in the kernel's queue, the program could not be killed, even if it had only asked for a read ahead. |
| The kernel's request timeout, of 15 s | Everything ended. But on a healthy mount, a wait for a record lock aborted the whole connection after those 15 s. |

The first would only make the race rarer, and the second is far worse than the bug. No fix is left to try. It needs a store that can be killed, which is a change to Linux.

A second reader of `fuse_notify_store` and `fuse_dev_release` agrees. The store raises the size first, so one that failed at its first page would lock only that. But a small file has no page that nobody can be reading.

## The test

[`killed-node-leaves-unkillable-programs`](../../tests/bugs/stuck/killed-node-leaves-unkillable-programs.py) is expected to fail.
