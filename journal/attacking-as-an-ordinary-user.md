+++
topic = "running"
about = "a second attack, by somebody who wrote none of the code"
+++

# Attacking as an ordinary user

**No way past a file's permissions was shown. A user could fail another's call, stall a master, stall a node and keep a real-time
priority.** Those are mended, apart from what is listed at the end. All had one of two causes: a guess about a thread that any
program can arrange to fit, or work that is linear for each call while a user can make tens of thousands of calls at once.

The attack started from the code and the documents, without the journal. The figures are from one run each, on a busy machine.

## Posing as an old call

A thread that asks for a different file's attributes every few seconds looks like one long call. A new call may have been queued
behind it, so it inherited that age, limited only by the last census. But censuses were taken only while an old request was
*waiting*, and the poser's requests never wait. Another user's `fsync` got `EIO` after 26 ms, during a pause of the store of 150 ms.

A census is now taken every 3 s for as long as ages are followed. The same script then shows no failure.

A poser that blocks, as in `vfork`, also looks queued behind any call on the file that it asked about last, and that call was failed
at once for its sake. Telling real queues by `wchan` would not do, since a user can wait for a kernel lock of their own. Sparing other
users' calls altogether would break the 30 s for real queues. So unless the cluster is in trouble, a call must now have waited for a
second itself, or have been seen in a queue, before it is failed for another.

## Many waiters, and many closes

| What the user does | Worst call of a bystander | After |
|---|---|---|
| Kills 20,000 threads that wait for one lock | 2.9 s, on other nodes | 25 ms |
| Kills processes that hold 80,000 `flock` locks on one file | 5.0 s, on that node | 0.23 s |

Both costs grew with the square of the count. The master looked at every waiter for each withdrawal and each unlock, and the node at
every holder for each close. Waiters and holders are now indexed. For the unlocks there were three options:

- *Tie each waiter to the lock in its way.* A holder of a thousand ranges can still make all the waiters move a thousand times.
- *Limit how often a file is served, by its number of waiters.* That slows an honest queue of thousands by orders of magnitude.
- *Serve more than 128 waiters a millisecond after the unlock.* Chosen: a burst costs one look, and an honest queue loses a
  millisecond for each turn. Meanwhile new waiting calls join the queue, or a program that locks in a loop would starve it.

## Keeping a loan

A starved thread is lent a real-time priority for an instant, and it was taken back by the thread's number. A thread that calls `exec`
takes over its process's number, and so kept the priority for good. The loan is now taken back from that number too. This was shown
with a loan made by a test, not through a mount.

## A name that a user could plant

The daemon moves a directory in the kernel's tree by renaming it from a made-up name. A user could have had a file of that name in
the kernel's cache, which would then have stood in the directory's place until its timeout. Twelve tries did not show it. The name is
now too long for the volume, so nobody can have it.

## What held, and what is left

- Extreme offsets, lengths, times and names, from three nodes at once, aborted nothing.
- A process that is stuck inside `exec`, on a FUSE mount of its own, does not block our reads of `/proc/TID/stat` on Linux 7.3.
  Older kernels keep their lock for longer there, and were not tried.
- By the code, a thread that waits for a page of its own FUSE mount just after a lookup should keep that directory guarded. Five
  variants did not show it.
- A poser could still fail another user's call that had waited for a second. That has been [shown and mended](outages-and-jams.md) since.
- Record locks cost the masters memory outside their budget. They have [since been brought into it](bounding-record-locks.md#a-share-of-each-master).
