# Readers of a growing file

**Conclusion.** Before the kernel's size of a file rises, we wait until each thread that reads it through the page cache has run or
sleeps (`cache/sizes/readers.rs`). That ends the zeros which a log's reader could see in place of an append, for every reader that we
know of. `SEEK_END` also no longer gives a size from before a truncate, and nor does `fstat`.
Telling other nodes of growth is designed here, and not built.

## Zeros in place of an append

A cached `read` takes its page, then looks at the size, then copies. A recall removes the page from the cache but not from the reader.
If the size rises in between, the reader copies the zeros that followed the old end. The read must start before that end and reach past it.

The simulator showed this once (`mounts` seed 6 at bcd8cf7), and then a correction to the model hid it: the model's reader could no longer
lose its processor at that point. Now it can. Without the fix, `followers::a_starved_reader_sees_no_zeros_in_place_of_an_append` fails on
its first seed. We have not seen it on a real mount. Our machine boots with `preempt=none`, which all but closes the gap.

Only the last of these options was built.

| Option | Against it |
|---|---|
| Direct handles for files that may grow | Any file may, and a handle cannot change its kind. Textures would lose the page cache |
| Put the new bytes into the old page | The notification raises the size before it copies them |
| Drop the page with `POSIX_FADV_DONTNEED`, which spares a page that somebody holds, until it has gone | It also spares mapped pages and those in pipes, and we could not tell which we were waiting for |
| Wait for every runnable thread of the machine | A scan of `/proc`, and a wait for every render, each time that a followed log grows |
| Wait for the readers within the recall | One starved reader would hold up appenders on every node |
| **Wait for the known readers before the size rises** | A look at `/proc` on another thread, once for each last page that was handed out |

A reader that sleeps costs one look. One that computes costs about 20 ms, until its processor time shows that it has run. Only `stat`,
fills and extending writes on the reader's own node wait, and only while the file has a cached handle open there.

### What is left

We know the thread that opened a cached handle, and those that have sent a request through one: the latest 64 for each file. A reader that
has inherited or shares a descriptor, and so far has been served wholly from the kernel's caches, is unknown. So is any outside the daemon's
process namespace. And the wait ends after 3 s, because any user who can read a log could otherwise stop its writers.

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

## Not built: telling other nodes of growth

The kernel decides `SIGBUS`, and the end of a `sendfile`, by its own size, and sends no request. `mmap` sends none either. So the size
must be right in advance, on each node that has the file open for reading.

1. A node with a readable handle holds a new cluster lock on the file, shared, which makes it a *watcher*. Write-only handles need none,
   so a log with 96 appenders and no reader costs nothing more.
2. Whoever applies growth, the exclusive holder or the host, first sends the new size to the watchers and waits for their answers.
   It has already recalled the old last page. A host sends one message for a whole batch of appends.
3. A watcher raises its kernel's size at once, without any lock. That is safe before the growth is applied: faults and reads come to
   us for their pages, and `stat` and `SEEK_END` for attributes, and all of those wait for the grower. If the growth fails, they lower
   the size again, as they do after a truncate.
4. Mappings need this only when the size enters a new page, which for 100-byte records is one append in 40. `sendfile` needs it for
   every append, and could stay inexact within the last page.

Telling the watchers afterwards would be simpler, but a third node could see the growth first, and signal a program that then faults.
Fetching the size after each recall, unasked, would only make the failure rarer.

The hard part is step 3, since a raise can wait for a starved caller on the watcher, and the grower would then wait too. It needs the
same limit as a hold. The design changes the lock protocol and the host, and there was no time to test that well.
