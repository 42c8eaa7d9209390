+++
topic = "kernel"
+++

# One gate for sizes

**Conclusion.** No reply may make the kernel's size of a file greater: a notification does that first. A reply makes it smaller only
while the cluster's lock holds the file still. A page is handed out only when the kernel's size agrees with it, and a file grows only
after its old last page has been recalled. `session/sizes.rs` has the rules, and `cache/sizes` the record that they need. This replaces
[the earlier special cases](sizes-that-come-late.md). Six wrong answers remain, and are at the end. An independent reader
[judged them all to be bugs](what-fuse-leaves-no-way-to-do.md).

## The problem

Trials from outside zeroed another node's synced appends and lost synced stores, with no fault at all. Whenever a reply changes the
kernel's size, even upwards, the kernel *cuts* its pages to that size: it drops those beyond it and clears the rest of the last one,
dirty or not. It does so when the caller next runs, and it first waits for any page that is being filled. So a cut can land on bytes
that are newer than its size. And the fill cannot wait for the cut, since the cut may be waiting for the fill.

No test saw it, because all of them grew files by whole pages or left the last page unmapped, and the simulator did not run the mount.

## Options

Only the last was built. The others were reasoned about, with the kernel's source.

| Option | Against it |
|---|---|
| The kernel's writeback cache, in which it ignores our sizes | `stat` then shows the kernel's own size and times, and only a truncate can correct them |
| Take the inode exclusively for each `chmod`, `utimes` and `link`, until its caller has run | A starved caller holds up every node. It does nothing for `stat`, or for a truncate that grows a hot frame |
| Round every size in such a reply up to a page, so that no page is cut in part | `sendfile` then copies zeros past the end, whenever a short read loses its race to correct the size |
| **Never let a reply change the size, except downwards and under a hold** | A thread's wake-up for each change of size that a `stat` sees |

A reply that carries the size which the kernel already has cuts nothing, so its caller waits for no page. That removes the deadlock:
a fill may simply wait until such a caller has run. Only a shrink needs more, and it has the exclusive lock anyway.

## What it took

- **The record lasts as long as the kernel's inode**, 24 bytes and its key. The old one ran out after 4 s, and then had to assume what the
  kernel had. It holds a floor, a ceiling, and each size that may still land.
- **A lookup carries the kernel's size**, with no timeout if that is not the file's. Nobody is shown it.
- **`O_TRUNC` is an open and a truncate.** As one request it emptied the file twice, once under no lock. It costs one more request.
- **Proof that a reply has landed** is the caller's next request, or any request that needs the lock which it held. If somebody is waiting, a
  thread of ours makes such a request. It can queue behind a call that is waiting for us, so `/proc` is consulted as well.
- **A hold lends its lock** to this node's fills, which the cut waits for. It ends after 2.5 s, or the node would be fenced.
- **The node that grows a hot file takes the old last page**, after a first try is refused. The host cannot: it would wait for a page
  while applying an outbox, and that page's holder for its own outbox.
- **A time that is set outright** ends a file's deferral and writes all stores back first, since writeback stamps the file.
- **A truncate's notice is now given under the kernel's lock.** The kernel asks for `security.capability` before it takes that lock, and
  again after, if the first answer was yes. With a mapper, an appender and a truncater on one node, a truncate used to wait a quarter of a second
  for its notice to lapse (10 truncates in 2 s; now 594 in 6 s), and with the appender on another node the very first gave `EBUSY`.
  It has [since become a fact](notice-of-a-truncate.md).

## What it costs

The aim was less code, and that was missed: about 1,400 lines, where the modules that it replaces had about 650 and their callers some more.

`render` on 8 nodes gave right answers in every run, on a machine with a load of 90 to 380. At saturation it made 636, 732 and 738 tasks/s,
against 912 and 951 at 49bafaa. At 100 tasks/s the p99 was 60, 102 and 118 ms, against 60 and 83. But that compares a debug build with a
release one, and includes other changes, so it is only an upper bound. A truncate of a mapped file makes one more request, and reads `/proc`.

## Wrong guesses

A stress of mappers, readers, appenders and truncaters on three nodes found each of these within seconds.

- I raised the size to the end of a full page that was being filled. `SEEK_END` then gave 4096, which the file never had. The fill now asks
  for the true size.
- I compared an answer with the ceiling from before the question, to tell growth from a shrink. A shrink after the question slipped
  through. Now `fs` never gives a size smaller than one that this node has seen, unless the file has shrunk.
- I took a writer that is asleep to have extended the size. On Linux 7.3 it drops its pages first, and may be waiting for our fill. I first
  suspected a new clearing of the last page; that exists, but for `fallocate`, which now raises the size before its reply.
- The kernel counts an append on from its own size. After another node's truncate, steady appends undid every correction. A change of
  attributes by a thread of ours, which queues for the kernel's lock between them, ends that.
- The notice waited for proof of an earlier cut, which needed the lock that its own caller held. One race in 857 took 25 s.
- I took our own request to be proof enough for callers in another process namespace. Their `chmod` beside a `SEEK_END` hung for 25 s.
- For a punch I left this node's pages in place, showing the old bytes until the kernel wiped them. The test still failed: the kernel goes
  over the range twice, and a fault between the passes is wiped by the second. It was taken out.

## What stays, and why

- **A page that another node had just grown the file by** gave `SIGBUS` until the next `stat`. That has [since been ended](telling-readers-of-growth.md).
- **A store that this node makes into a range while it is punching that range** can be wiped, even after a load has shown the zeros. Local
  file systems block faults meanwhile. We can only leave a fault's read unanswered, and the wipe waits for that read.
  Such a read is [now given the old page](punching-beside-stores.md).
- **A direct read into a mapping** pins the page. A recall drops it all the same, and reports success. If the read is from another file
  system, we never hear of it, so its store is [merged later](bugs/pinned-page-loses-store.md). A read from our own has [since been made exact](what-a-request-leaves-out.md#reads-into-mappings).
- **A write that is answered just before another node shortens the file** extends the kernel's size afterwards, when its caller runs. A
  `sendfile` or a cached `read` that [already holds the last page](readers-of-a-growing-file.md#zeros-past-the-end) can then show zeros past the end. The simulator found
  that once in 600 seeds. The fill cannot wait for that caller, which may be waiting to drop the same page. Nothing that is stored is affected.
- **A cached `read` can show zeros in place of an append that it races.** The size now waits for the readers that we know of, so this
  needs [one that we do not](readers-of-a-growing-file.md#what-is-left). Nothing that is stored is affected.
- **A caller that gets no processor for 2.5 s in the middle of a shrink** loses its hold. If the file then grows within its last page, a
  fault on that page waits for the caller, or fails if the caller waits for it.
