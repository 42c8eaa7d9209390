+++
status = "open"
class = "lost-data"
issue = "**A sync or a `close` of a mapped file can give `EIO` though nothing is lost**, before Linux 6.16, if a page is stored to, written back and dropped within microseconds of its fault. The main job meets it now and then, and other nodes' syncs of that file then fail too. If the page was pinned, the store is really lost. Check the file and sync again, or use Linux 6.18."
races = ["sharing/6.12"]
guests = ["missed-page-when-traced/6.12"]
+++

# A page can be missed by its catch

A thread of the daemon [waits for each writable page](../waiting-for-copies.md#pins), and is woken with the programs that do. One that has a higher priority, or starts sooner on another processor, can store
and have the page copied, and an `mmap` or a `write` then drop it. Nothing shows whether it was pinned, so the sync fails.

The test gives its program that priority. About one seed in 600 of `old-sizes` and `old-writes` shows it too. How often the main job meets it on real processors is not known.

Seed 7310002 of `old-mounts` at e003320e, one of 90, shows it with no fault, and there `close` gives the `EIO`. The node's own recall is already waiting for a fill's first page, while the catch waits for its last.
A program stores to the first, and the recall drops it 25 µs after the fill's answer.

## What was cured

The threads that wait for a fill in a fault are now [detained](../detaining-a-late-fault.md) until its frames are caught. A recall then waits until the latest of them has run. `guest/missed-page`, which failed every time on 6.12, passes.
It costs a look at each of the file's last 64 users, and a tracer for each that waits, at every writable fill. A daemon that freezes just then leaves those threads stopped. Newer kernels pay nothing.

A thread that is in a system call is left alone, since its `sendfile` would end short. So is one that comes to the page without having waited. `guest/missed-page-when-traced` shows what is left, with a debugger.

## It still shows in plain use

With the detention, `guest/sharing/6.12` failed in 2 of 9 runs of a release build, both at the main job's first tasks. The loss is now recorded in the inode, so every node's `msync` failed.
A quick build that logged each miss met none in about 80 short runs of that job, so the cause is not traced. It did show that after a refused wide fill, the old catcher goes on looking for pages beside the new one.
That test is listed as a race of this bug. It is excused only for an `EIO` with this line in the log, and it then skips its later cases.
