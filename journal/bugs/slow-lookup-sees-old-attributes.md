+++
status = "fixed"
+++

# A late lookup brought old attributes in

## How it showed

In the simulator, a program entered a directory and got no processor for 3 s after its lookup. Another node changed the directory meanwhile. The program's
next `stat` of `.` showed the old attributes.

## The cause

A lookup's reply gave attributes a timeout if we believed that the kernel had the inode. But the kernel's notice that it has dropped one can be overtaken by
the lookup, and then no recall reaches the inode until the caller has run. The recall used to wait for that without limit. [Bounding it](busy-threads-fence-node.md)
at a second caused this bug.

## The fix

No reply to a lookup gives attributes a timeout. Only a request that is addressed to the inode gets one, and its caller keeps the inode in the kernel. The
recall's wait is deleted, and so is the record of whether the kernel has asked about an inode.

By reading, this also closes a gap before Linux 6.13, where the inode could be dropped between the recall and the caller's running.

Lookups have since [got their timeouts back](../attributes-with-each-lookup.md), with a way to end them that needs no wait.

## The test

`a_late_lookup_of_an_inode_that_was_just_dropped_brings_in_no_old_attributes` in `sim/tests/scripts/late_replies.rs`. It also checks that the other node does not wait.

## The cost

By reading, a lookup that renews a name is followed by a `GETATTR` whenever the call needs the attributes. The main job makes
[8.8 such lookups a task](../fewer-requests-for-each-task.md), among 64 requests. The node answers them from its own cache.

## Attempts to break it

It was only read. The one place that still gives attributes a timeout is the reply to `GETATTR`, whose caller holds the inode.
