+++
topic = "proof"
+++

# Bugs found by the audit

`judging-from-outside.md` has the runs and their figures. These are the causes.

| What was seen | Cause | Fix | More |
|---|---|---|---|
| Supervisors started thousands of threads, until nothing on the machine could fork | A notification that was merely waiting for a processor was taken for a blocked one, and cut into eight, each with a thread | 0a0aef7 | `the-supervisor.md` |
| Daemons used 65 to 70 MiB on a budget of 64 | The kernel can hand over all its dirty pages at once | 1cea5c6, 2206b64 | `recalling-pages.md` |
| On a full volume, calls waited up to 46.8 s | Probably this, found at the same time by a test: the search for room was satisfied by the node's own last few blocks, so a write was tried until its deadline while others queued. The scenario passed after it | a1bd3a6 | |
| With every master away, `stat`, `open` and a page fault waited 38.7 s | One system call is several requests, or waits behind them, and each had a full deadline | 1cea5c6 | |
| So did a wait for a free record lock | Such a wait had no deadline, even with no master to ask | 536cfbf | |
| After a store outage, a `flock` was held for ever by nobody | The supervisor failed a waiter, and the daemon, not knowing, got the lock later | 5adb4ec | `the-supervisor.md` |
| A full volume got a healthy node fenced | Each dirty page of a demote searched the whole volume for room | 37fbd23, cf65a22 | `searching-a-full-volume.md` |
| Under `bounce`, calls on 4 nodes waited 5 to 15 s, and 26 of 96 nodes nearly starved | Several. A recall of names waited a second for threads that were only queued on the directory; a slow demote bought a long idle hold; a directory changed hands after single requests; and a wrong wall clock made a busy directory look quiet | b3e3b35, 536cfbf, 0868266 | `recalling-names.md`, `holding-and-blaming.md` |
| A cut-off node's mappings were stale for 2 s, once in about 300 lapses of a lease | A wake from another thread could be lost in `when_woken`, and the supervisor slept through its purge | 823160c | |
| Zeros through a mapping, just after another node had grown the file within its last page (`pauses`, seed 765888272) | Writeback clears a page beyond the size that the kernel knows | e100f31 | `recalling-pages.md` |

The first runs with `cut-node-from-all-but-store`, on a build from before 823160c, also had one supervisor
log that it was emptying the cache and then do nothing more. A mapping stayed stale, calls hung for 69 s, and
the node never rejoined. That fits the lost wake, but was not traced to it. The same seed passed once on a
build with the fix.

## With 96 nodes on a few cores

| Seeds, at 1cd0649 | What was seen | Cause | Fix |
|---|---|---|---|
| 2106511784, 1758627963 and three more (`bounce`) | `fstat` showed a log's size, and a read of its last line then met the end of the file | The mount forgets an inode after 4 idle seconds, and took its next reply for the kernel's first sight of the file, which the kernel always believes. It was not, and the kernel dropped it. The one record that was read had been idle for 5.8 s | 0356c1c, tested by 746d41c |
| 3452793729 (`defer`) | With all masters away, `ftruncate` took 30.002 s | Taken to be 5 s of waiting for the file's dirty pages, and then a whole deadline for its lock | 0356c1c: 2.5 s, and the sum is checked when compiling |
| 2794558056 (`calm`, `bounce`, 60 s, on 10 cores that compilers shared) | Ten renames and opens took 30 to 35 s, and succeeded. **Promise 3.** | Each call was several requests, and each of those waited a round of the other nodes, of up to 5.6 s | `a-deadline-for-a-whole-call.md` |
| 1063097095, 3641048469 (`any`, `bounce`, 180 s, at 54da856) | Calls that began up to 11 s before a long outage failed after 30 to 32.4 s. **Promise 3.** | The same: the request that met the outage got a whole deadline | The same |
| 1050396809 (`any`, `defer`, 180 s, at cc8efb1) | When one node was cut off from the store, a healthy one was fenced for keeping a directory's host lock | Found by reading, and it fits the record: the node was in a rename between two hot directories. It had one's host lock and waited for the other's, and only waits about the same inode excused a demote | A wait for a later host lock now excuses keeping an earlier one. A protocol test fails without that |
