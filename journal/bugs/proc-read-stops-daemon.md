+++
status = "fixed"
+++

# A user could lock a folder of `/proc`, and the daemon waited for it

## How it showed

A user listed their own folder in `/proc` into a mapping whose page never came, and queued a `mkdir` behind that. The daemon's one thread
stopped for 25 s, the node was fenced, and root's unsynced write was lost. In a second form a recall waited, and the node stayed out of the cluster.

## The cause

A listing holds its folder's lock while it copies to the program's memory, and a lookup in that folder waits for the lock. The daemon looked
callers up in the `/proc` that everybody shares. So did the event loop, in `turns_of`, and when a busy host raised its threads' priority.

## The fix

`machine::procfs` mounts a process file system that is attached nowhere, and so has locks that nobody else can take. The daemon, its supervisor
and the undertaker read through that. A node that cannot mount it does not start.

A watch of a thread now reads `status` and `schedstat`, and no longer `stat`, which on some kernels waits for a process that is in an `exec`.

## The test

`tests/bugs/users/proc-read-stops-daemon.py` and `proc-read-keeps-node-out.py`. `locked-proc-stops-unmount.py` covers a node that stops, and `umount -f`; it shows its bug if either goes back to the shared `/proc`.
A unit test in `procfs` checks that the two file systems differ.

## The cost

One descriptor in each process. By reading, a look at a thread that can run reads two small files where it read one.

## What is left

Starting the supervisor or the undertaker runs `/proc/self/exe` of the shared `/proc`, and `disk` reopens a SAN device through it.
A user who holds the lock of `/proc` itself can delay those.
