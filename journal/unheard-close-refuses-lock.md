# A lock can be refused just after its holder has closed the file

**This bug is open.** It was found by reading, and has not been seen.

## How it shows

A `flock` or a description's lock can be refused just after its holder has closed the file, if the holder's daemon has no descriptors left. A later try gets it. Unlock before closing.

## The cause

The kernel reports a last close only after `close` has returned. So before a lock is refused, the holder's daemon [makes a call through its own mount](ofd-lock-outlives-close.md),
which queues behind that report. `drain_queue` in `mount/src/cache/closes.rs` ignores a failure of this call, though one that never reached the kernel's queue proves nothing.
The call also fails if the mount point leads elsewhere, and a `syncfs` holds up the way round for a second.

## What was tried

Nothing yet. The cure is to pass the failure on to the node that asked, which should then give `ENOLCK`.

## The test

None has been written yet. The daemon must have no descriptors while a release is still in the kernel's queue, and that lasts only microseconds.
