+++
status = "open"
class = "users"
issue = "**A user slows a node for its other users** with many starved threads or a flood of closes, and can use up root's `inotify` watches by reading as many large files. Limit each user's threads."
races = ["starved-threads-slow-a-node", "large-files-use-up-watches"]
+++

# A user slows a node for its other users

## How it shows

A user slows a node for its other users with many starved threads or a flood of closes. Limit each user's threads.

A user can also [use up root's `inotify` watches](freed-cache-fences-node.md), since each large file that the node caches takes one.

## The cause

Each starved thread can hold a directory's lock in the kernel for half a second before it is noticed, and closes are not made to wait for room in the kernel's queue.

The background is in [A short queue in the kernel](../a-short-queue-in-the-kernel.md).

A thread that is handed the lock from the kernel's queue [is noticed](starved-thread-is-handed-a-directory.md) only if one of those that wait behind it has just made a request, and then up to a second later.

## What was tried

It slows only that node. A build kept helping every blocked thread of low priority once one had been found starved, so that none would have to be noticed in its turn.
Root still waited 2.3 and 3.4 s, against 5.2 s without it, and each run ends at the first wait of over 2 s. It was not kept, since it lends to more threads and cures nothing. No other fix is known for the time that it takes to notice a thread.

## The test

[`starved-threads-slow-a-node`](../../tests/bugs/users/starved-threads-slow-a-node.py) is expected to fail, though it may pass by chance. Beside 40 starved programs, root waited 4.3 s to make and remove a name in their directory,
and 0.08 s in another. With the same programs at the usual priority it waited 0.9 s. The flood of closes has no script.

[`large-files-use-up-watches`](../../tests/bugs/users/large-files-use-up-watches.py) is expected to fail too: a user's 16 files took 16 watches, in five runs of five. It counts them and does not use them up, since the limit is the whole machine's.
A user namespace has a limit of its own, but a node refuses to start in one, where it cannot mount `fusectl`.
