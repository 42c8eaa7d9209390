+++
topic = "kernel"
+++

# Readers of a growing file

**Conclusion.** Before the kernel's size of a file rises, we wait until each thread that reads it through the page cache has run or
sleeps (`cache/sizes/readers.rs`). That ends the zeros which a log's reader could see in place of an append, for every reader that we
can see. `SEEK_END` also no longer gives a size from before a truncate, and nor does `fstat`.
[Other nodes are told of growth](telling-readers-of-growth.md) by the same raise.

## Zeros in place of an append

A cached `read` takes its page, then looks at the size, then copies. A recall removes the page from the cache but not from the reader.
If the size rises in between, the reader copies the zeros that followed the old end. The read must start before that end and reach past it.

The simulator showed this once (`mounts` seed 6 at bcd8cf7), and then a correction to the model hid it: the model's reader could no longer
lose its processor at that point. Now it can. Without the fix, `followers::a_starved_reader_sees_no_zeros_in_place_of_an_append` fails on
its first seed. We have not seen it on a real mount. Our machine boots with `preempt=none`, which all but closes the gap.

Only the last of these options was built at first.

| Option | Against it |
|---|---|
| Direct handles for files that may grow | Any file may, and a handle cannot change its kind. Textures would lose the page cache |
| Put the new bytes into the old page | The notification raises the size before it copies them |
| Drop the page with `POSIX_FADV_DONTNEED`, which spares a page that somebody holds, until it has gone | It also spares mapped pages and those in pipes, and we could not tell which we were waiting for |
| Wait for every runnable thread of the machine | A scan of `/proc`, and a wait for every render, each time that a followed log grows |
| Wait for the readers within the recall | One starved reader would hold up appenders on every node |
| **Wait for the known readers before the size rises** | A look at `/proc` on another thread, once for each last page that was handed out |

A reader that sleeps costs one look. One that computes costs two ticks of the scheduler, until its processor time shows that it has run for a millisecond.
Whoever grows the file waits for that, on any node, so a reader that takes over 20 ms is lent a processor. Otherwise any user who can read a log could hold
up each append for seconds.

### Every thread counts

At first we knew only the thread that opened a cached handle, and the latest 64 that had sent a request through one. That [missed readers](bugs/unknown-reader-sees-zeros.md), so the fourth option has replaced the last, at the cost that the bug's file gives.
A reader outside the daemon's process namespace that was handed a descriptor is still not seen.

## Zeros past the end

A write extends the kernel's size when its caller next runs. That size is too great if another node has shortened the file meanwhile, or did so before an append.
A fill waits for such a write, unless the write waits for the fill, as it does to drop the pages that it has written. We used to answer the whole read then.
Its last page could lie outside the write, and stay cached under the wrong size until we had recalled it. Now a read of several pages is refused, the kernel
asks for them one by one, and only a page that the writer is about to drop is handed out.

What is left needs a reader that loses its processor between taking that page and looking at the size, or a writer that we cannot see. Refusing that page too
[was tried](bugs/zeros-past-the-end.md), and gave `EIO` far more often than a reader now sees zeros.

## `SEEK_END` after a truncate

`SEEK_END` asks us for attributes, and then goes by the kernel's size. Suppose that was 16, the file was 0 when we read it, and it grew to
32 while we prepared to lower the size. Nothing needed lowering then, and we raised the size only as far as 0. So the call gave 16.
The simulator found this in 2 of 2,500 `sizes` seeds. Now the kernel's size follows the file's newest, for up to three changes in one call.

## `fstat` during an append after a truncate

The audit's races once showed a size of 2 for a file that never had more than 1 byte. An append starts from the kernel's size, here 1,
though another node had emptied the file. If a `stat` puts that size right before the append reaches us, the kernel caches the attributes.
After our reply it sets the size to 2, and only then marks them as stale. Now we invalidate them first, whenever an append went elsewhere
than the kernel thinks.

That this caused the audit's finding is an inference: 1,700 races of appends and truncating opens on real mounts did not show it again,
and nor did 1,563 rounds of a program written for it. The model shows it, once a writer can be delayed at those two points. My first
scripts passed without the fix. The one that fails has a writable handle beside the appender, as the audit's race had.
