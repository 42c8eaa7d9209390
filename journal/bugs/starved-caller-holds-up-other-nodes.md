+++
status = "open"
class = "hangs"
issue = "**A starved program holds up other nodes** if no loan of a processor reaches it: for up to 3.2 s, or until they give `EIO` if it is in a `chmod` or a `SEEK_END`, or has a page locked."
races = ["starved-caller-holds-up-other-nodes"]
+++

# A starved program holds up other nodes

## How it shows

A starved program holds up other nodes if no loan of a processor reaches it: for up to 3.2 s, or until they give `EIO` if it is in a `chmod` or a `SEEK_END`, or has a page locked.

## The cause

The kernel takes a reply in only when its thread next runs, and nothing can withdraw it. Growth, shrinks, changes of names and changes of owner wait for that. A recall [waits for a locked page](locked-page-fences-node.md).

The background is in [One gate for sizes](../one-gate-for-sizes.md).

## What was tried

The daemon lends such threads a processor, and timers bound the waits. Where it may not lend, no fix is possible without a wrong answer:

- `fuse_do_setattr` passes its reply to `fuse_change_attributes_common` whatever has happened since. A newer version of the attributes only takes away the timeout. So a `chown` that did not wait would be undone in that kernel, [as it once was](../late-replies-and-old-modes.md).
- `invalidate_inode_pages2_range` locks each page, and only the thread that has the lock can give it up.
- Raising another user's priority needs `CAP_SYS_NICE` (`user_check_sched_setscheduler`).

No fix is left to try.

## The test

[`starved-caller-holds-up-other-nodes`](../../tests/bugs/stuck/starved-caller-holds-up-other-nodes.py) is expected to fail.
