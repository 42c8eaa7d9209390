+++
topic = "kernel"
+++

# The supervisor

**The problem.** Mappings and `sendfile` use cached pages without asking. If the daemon is frozen or cut
off, somebody else must drop them before its lease ends. Dropping a dirty page sends a write that somebody
must answer, and the daemon may yet wake unfenced and want it.

**Options**, of which only the second was built:

1. *The supervisor only notifies*, and the daemon handles its own lapses and its fencing. That is three
   mechanisms, and the notifications would block on every dirty page.
2. *The supervisor takes over the device* whenever the lease has 250 ms left, for whatever reason (cfb23f7).
   It keeps the written pages, holds all other calls, and hands both back in order. After fencing, the
   daemon asks it for the same purge and discards the pages. When the oldest is 25 s old it fails calls, even those that the
   daemon has read, by having the kernel send them again.

The daemon tells it the lease and the cached files through shared memory, so they cost no system call.

**It took the machine down once.** A frozen daemon may hold a request that is on no list, so a notification
that was 20 ms late was cut into eight. In the audit's memory scenario, with 256 MiB of dirty mapping on
each node, all were presumably late, and cutting them made them later. Three supervisors had 4,900 to 7,600 threads
each, and nothing on the machine could fork. Since 0a0aef7 a notification is cut only if its file has made
no progress, the number under way is capped, and the supervisor acknowledges the writes that the daemon
already has.

**Failing a call does not undo it.** After a store outage of 38 s, the audit found a `flock` held by
nobody, for good. We reproduced it so: the supervisor fails a waiter, and the
daemon, which knows nothing of that, gets the lock later. The daemon now ends and undoes its lock calls
before it hears their owners again, and a close or unlock that was failed is still passed on
(`calls_that_failed_in_an_outage_leave_no_lock_behind`).

A supervisor that dies [is replaced](bugs/supervisor-is-not-replaced.md), unless it was covering.

## When both are killed

**A third process, the undertaker, waits for the daemon and the supervisor to die, and then does the supervisor's last job.**

A notification that waits for a page cannot be killed. Its thread keeps the device open, so the kernel does not end the connection,
and the read that holds the page is never answered. Programs then hung for good, even against `SIGKILL`. No test saw it, because
the audit always forced the mount off after killing both. Mappings also stayed readable, with nobody left to purge them.

We looked for a way that needs no survivor, and found none that we would want to keep.

| Option | Why not |
|---|---|
| Notify through a cloned descriptor | Closing the other ends only the requests that were read. Those still in the queue need the last close. |
| The kernel's request timeout | It also counts a wait for a record lock, which may rightly last for hours. |
| A thread that blocks in the middle of a system call which goes on to abort the connection once it is killed | It can be arranged, with `userfaultfd` and a file's position lock. But it cannot know whether the other process is dying too, and an early abort loses dirty pages. |

So the undertaker only keeps away from what kills processes together. It has no parent among them, and a session, a name and a control
group of its own, and the supervisor replaces it if it dies. Whoever kills all three within the same moment, as the end of a
container does, can still leave a mount that needs `umount -f`.

### A second look

With all three killed at once, 2 of 20 rounds still left programs that could not be killed. Both times the daemon was raising a file's size, and
waited for a page that a read had locked. The kernel ends a connection in four ways only: at the last close of the device, at a forced unmount,
at a write to its `abort` file, and when a request times out. The stuck thread prevents the first, and the next two need a living process.

| Option | Why not |
|---|---|
| Read through one clone, and notify through another from threads with a file table of their own | It would end the reads that we hold, and so probably most cases. But a notification also writes dirty pages back, and waits for a request that nobody is left to read. It adds a hand-over between threads to every recall, and the undertaker would have to stay. |
| Keep the timeout from counting a wait for a record lock | Sending a request again does not make it younger, and no answer makes the kernel repeat the call. A machine that was paused for longer than the timeout would also lose its mount. |
| Drop pages and names by ordinary calls, which do not hold the device | Each takes the inode's lock, or cannot be limited to a range. |

These were reasoned from the kernel's source, and not built.

### A killed daemon that looked alive

`down_does_not_hang_on_mounts_that_are_stuck` had failed once, and later failed five times in five. A daemon that is killed while it unmounts can hold the
last reference to the mount. Its main thread then sends `DESTROY` from the middle of its own exit, and waits. The undertaker would have answered, but took
any main thread that was not yet a zombie for a living one, and its own copy of the device kept the wait going. The test passed only when the supervisor
happened to answer first. The undertaker now takes a process for dead as soon as its main thread has given up its memory.

## An append done twice

To fail the calls that a frozen daemon has read, the supervisor has the kernel send them again. If the daemon asked for its mount back
before the supervisor had read them all, the daemon read the rest itself, and carried them out a second time. The kernel marks a request that
it sends again, and the daemon now fails such a one, unless it is a close, an unlock or writeback
(`an_append_that_is_sent_again_as_the_mount_is_handed_back_is_done_once`).
