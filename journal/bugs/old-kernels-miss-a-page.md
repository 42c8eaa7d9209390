+++
status = "fixed"
about = "a clear error"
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

## The ending

No interface gives the node a page before programs can have it, so before Linux 6.16 a miss cannot be ruled out. Each ends in an error: the file's next sync or `close` gives `EIO`, the loss is recorded in the inode, and the log names the cause.
No code was changed for this verdict. The case `before-the-catch` of [`guest/pins`](../../tests/guest/pins.sh) pins such a page, and demands that its store is kept or the sync gives `EIO`. [Without the catch](old-kernels-drop-pinned-page.md) such stores were lost in silence.

Nearly always the page was not pinned, and nothing is lost. That is [a false error, which is still open](old-kernels-miss-fails-sync.md).
