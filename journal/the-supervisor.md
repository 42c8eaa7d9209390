# The supervisor

**The problem.** Mappings and `sendfile` use cached pages without asking. If the daemon is frozen or cut
off, somebody else must drop them before its lease ends. Dropping a dirty page sends a write that somebody
must answer, and the daemon may yet wake unfenced and want it.

**Options**, of which only the second was built:

1. *The supervisor only notifies*, and the daemon handles its own lapses and its fencing. That is three
   mechanisms, and the notifications would block on every dirty page.
2. *The supervisor takes over the device* whenever the lease has 250 ms left, for whatever reason (cfb23f7).
   It keeps the written pages, holds all other calls, and hands both back in order. After fencing, the
   daemon asks it for the same purge and discards the pages. After 20 s it fails calls, even those that the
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

**Still open.** A page whose write a frozen daemon has read but not yet listed stays visible to `sendfile`
until calls are failed. A supervisor that dies is not replaced: its node stops.
