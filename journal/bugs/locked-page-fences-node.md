+++
status = "fixed"
+++

# A starved thread's page got its node fenced

## How it showed

On a node whose daemon lacked `CAP_SYS_NICE`, a user's threads got no processor in the middle of their faults. Another node wrote to that page, and this one was fenced for keeping its lock.

## The cause

A recall waits for the page's lock, and a late demote looked like a hang.

## The fix

The thread that looks for starved programs now says when two things hold: a thread of ours waits for a page, and a starved thread is in the kernel's code for files.
Recalls that have stood still for 1.5 s then count as making progress, and the log says why. Progress used to excuse only an inode's lock, and now excuses that of a hot file's page too.
Killing the program would not help, since it must run to let go of the page.

## The test

[`locked-page-fences-node`](../../tests/bugs/users/locked-page-fences-node.py).

## The cost

By reading: [other nodes wait for that file](starved-caller-holds-up-other-nodes.md) until the program has run, and may get `EIO`, where a fencing freed it within 10 s. A real hang of another recall is excused meanwhile.

## Attempts to break it

By reading, the master ends this excuse after a minute, like any other. So it hides a real hang for no longer, and only while a thread of ours waits for a page.
A thread that was starved for longer [got its node fenced](long-locked-page-fences-node.md), which is still open. A user who lets go in time can block the file again and again.
