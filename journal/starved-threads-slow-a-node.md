# A user slows a node for its other users

**This bug is open.**

## How it shows

A user slows a node for its other users with many starved threads or a flood of closes. Limit each user's threads.

By reading, a user can also [use up root's `inotify` watches](freed-cache-fences-node.md). No test shows that.

## The cause

Each starved thread can hold a directory's lock in the kernel for half a second before it is noticed, and closes are not made to wait for room in the kernel's queue.

The background is in [A short queue in the kernel](a-short-queue-in-the-kernel.md).

**A starved thread can also go unnoticed.** A machine is searched for starved threads only when a recall is late, or a caller that has just been answered is seen to starve. A thread that is handed a directory's lock
from the kernel's queue may be neither, and then keeps the lock until its own turn comes. Beside 16 such threads, a `mkdir` waited over 5 s in 1 of 103 trials at 9349bc0, and in 2 of 102 at b241d8f. The stacks showed three threads that had the lock and no processor.
That is the likely reason why `lookups_that_get_no_processor_do_not_keep_others_out_of_a_directory` failed once at 9349bc0, with 64 of its 100 directories made in 20 s. It passed 178 repeats.
A fix is left to try: search the machine when a watched caller stays queued for an inode's lock.

## What was tried

It slows only that node. A build kept helping every blocked thread of low priority once one had been found starved, so that none would have to be noticed in its turn.
Root still waited 2.3 and 3.4 s, against 5.2 s without it, and each run ends at the first wait of over 2 s. It was not kept, since it lends to more threads and cures nothing. No other fix is known for the time that it takes to notice a thread.

## The test

[`starved-threads-slow-a-node`](../tests/bugs/users/starved-threads-slow-a-node.py) is expected to fail, though it may pass by chance. Beside 40 starved programs, root waited 4.3 s to make and remove a name in their directory,
and 0.08 s in another. With the same programs at the usual priority it waited 0.9 s. The flood of closes has no script.
