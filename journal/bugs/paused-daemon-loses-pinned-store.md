+++
status = "fixed"
+++

# A direct read that ended while the daemon was paused lost its store in silence

## How it showed

The daemon was stopped for 2.6 s during a direct read into a mapping, which ended before it was back. `msync` returned 0, and the file had its old bytes.

## The cause

The supervisor drops pages while the lease has lapsed, and [retains](pinned-page-loses-store.md) none. [The search that follows](pin-outlasts-paused-daemon.md) finds only a pin that is still there.

## The fix

A read's descriptor mostly outlasts it. Before the daemon serves calls again, it looks at the users of each file whose dirty pages the supervisor has taken.
If one has a file of another file system open for direct transfers, the next sync gives `EIO`.

## The test

`paused-daemon-loses-pinned-store` failed before the fix.

## The cost

By reading, such a program gets one `EIO` after a lapse even if it had nothing pinned, and calls resume up to half a second later if it has very many descriptors.

## What is left

A read that has ended by then [is now kept](ended-read-loses-pinned-store.md). [One that outlasts the pause unseen](unseen-pin-loses-store.md) is left, if its descriptor has been closed, or its process is not among those of the last 64 threads to open the file or fault on it, or takes over half a second to look through.

## Attempts to break it

The look went through a process's descriptors once for each of its threads, in the pool that callers wait for. It now does so once, in the pool for searches.
By reading, a direct file of the volume itself that was closed during the look counted as another file system's, and gave a false `EIO`. Its flags are now read again. No test shows that.

By reading, the false `EIO` fails no test. The audit's clients each keep to one mount, and the scripts that have another file system's direct file open beside a mapping either allow the error or stop no daemon.
