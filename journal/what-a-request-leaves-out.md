+++
topic = "running"
about = "`RWF_APPEND`, and reads into mappings"
+++

# What a request leaves out

**When the right answer to a read or write depends on something that its request does not carry, the mount looks up what the
caller asked for. If that cannot be found, it does what destroys nothing, or fails with `EAGAIN`.** This ended overwrites by
`RWF_APPEND`, made `RWF_NOAPPEND` work, and made our own reads into shared mappings exact. Direct reads from *other* file systems into
our mappings needed [another cure](bugs/pinned-page-loses-store.md), and the last section shows why.

## The problem

A direct request has an offset and a length. Two things are missing from it.

- **The call's own flags.** The kernel puts an `RWF_APPEND` write at its own idea of the end, and sends it like any other.
  [The first fix](changes-that-land-twice-or-late.md) knew one system call, and took every other caller for a positional writer.
- **Where the buffer is.** The kernel pins a direct read's pages before it asks us. If they belong to a mapping and are dropped from the page
  cache meanwhile, the data goes into pages that belong to no file. Every read through a writable handle is direct, so a plain
  `read` into a mapping lost its data in 35 of 36 tries beside a second `mmap`, on one node.

No test saw either, because every test, the races and the simulator made their reads and writes in one way, with private buffers.
`cli/tests/real/ways.rs` now makes each in six ways. Before the fix, appends were lost in all but the plain one, and reads in all.

## Finding the caller's intent

We do not ask for `FUSE_ASYNC_DIO`, so the thread that sends a request always waits for its answer, even in `io_submit` or as a worker of an
`io_uring`. `session::intents` reads its system call from `/proc`, and from its memory the `iocb`s or the submission queue.

- **32-bit programs** need no detection. No call that reads or writes has the number of one from the other table that does.
- **A batch** can hold several intents that fit a request. They are used only if they agree.
- **A submission queue** is weaker evidence, since a program may use an entry again once it is submitted. If no entry fits, the intent is unknown.
  An entry that fits may be another's, so it [never puts a write over other bytes](bugs/reused-ring-entry-overwrites-append.md). It is believed only if it [appends the very same bytes](bugs/ring-write-gives-eagain.md).
- **The call that `/proc` shows may be over.** An `io_uring` does linked work in its submitter's thread, at the end of whatever call that is in. The first version took that
  for too rare to matter. A reviewer then made an append overwrite another node's, and made us write a ring's data into the buffer of a `read` from a pipe.
  The kernel's stack for the thread now tells the two apart. On a kernel that shows no stacks, no call is believed.
- **Nothing that is read there gives any right.** A false flag moves a write within a file that the caller may write anyway. A false
  address leads only to a file that the caller has mapped shared and writable.
- **A program decides how much there is to read**, and can make a read of its memory block. So each list has a limit, and one user gets eight such looks at a time.

A BPF program on the kernel's functions would see all of this exactly, for any caller. It would tie us to the kernel's private structures, so it was not tried.

## Appends

The look is needed only if the write is at a size that the kernel may have had, and the file does not end there. The first fix took
every offset between the least and the greatest such size for a suspect. That was harmless while a suspect cost only a look, but would now
cause errors. So `cache::sizes::ends` keeps the sizes themselves. By reading, the range also missed a size that had been lowered since.
A race for that did not fail before the fix, so only a unit test shows it. To check that no size is missing, 400 seeds of the simulator were run
with a panic for any `O_APPEND` write at an offset that is not listed. There was none.

If the intent is unknown, the write is done only if the file ends at its offset. Otherwise it fails with `EAGAIN`, and the kernel is given the
true size, so that the next try is not in doubt.

**`RWF_NOAPPEND` has a price.** It matters at an old end too, and on a hot log every append is at one. So each now costs a look.

| The `append` workload, 4 nodes and 8 writers, on a busy machine | Appends/s | The daemons' time for each, µs |
|---|---|---|
| Without the look | 3,569 and 3,949 | 282 and 222 |
| With it | 3,153 and 3,467 | 415 and 337 |

The main job appends twice in a task of 16 ms, so that is about 1.5% of it. The first version looked only if the file was not hot. Two writers make a file hot,
so it failed the simplest test. The look cannot move to the node's own thread, since the kernel may make its reader sleep.

## Reads into mappings

| Option | Verdict |
|---|---|
| Make recalls wait for reads | The pages are pinned before we hear of the read. The kernel also drops them by itself, at an `mmap`, or an `fstat` that finds a new time. |
| Fail a read that overlaps a recall | It would fail reads into ordinary memory, and miss the kernel's own drops. |
| Copy the data in with `process_vm_writev` | That pins pages too. |
| Write the data to the mapped file, and then reply | Built. The write recalls the pinned pages, so the kernel's copy changes nothing. |

Most reads need no look. A pinned page is dirty, so it cannot be dropped without being written back. A read is safe if this node has had no write-back since the
handle was opened, or since the same thread last read through it. If the buffer cannot be found, and the caller maps a file that has had one, the read fails with `EAGAIN`.

## Callers that `/proc` does not show

They used to get the cautious answer wherever there was one, but their reads into mappings could still be lost. They are now [refused](bugs/outsiders-are-refused.md).

## Reads from other file systems

An `O_DIRECT` read from a local disk into one of our mappings sends us nothing. To see whether a pin can be found, a read from a frozen mount pinned one page
of a mapping, and its neighbour was the control. This was on Linux 7.3, as root.

| Tried | The pinned page | The control |
|---|---|---|
| `/proc/kpagecount` | 1, which is the number of mappings | 1 |
| `/proc/kpageflags` | No bit but "referenced" ever differed, and that in both directions | |
| `POSIX_FADV_DONTNEED` | Stays | Stays, since it is mapped |
| The same, after the program has unmapped its pages by itself | Stays | Goes |
| `MADV_PAGEOUT` through a mapping of our own | Stays | Stays, since two map it |
| `process_madvise` on the only process that maps it | Stays | Goes |
| Held in a pipe while it is dropped | The pipe gets the data, at a moment of which nobody is told | |
| No recall at all, but an `mmap` or an `fstat` on the same node | **Goes, and the data is lost** | Goes |

So a recall could find a pin only in a page that at most one process maps, and only by finding that process. That would not be enough, as the last row shows. The kernel's own
drop tells us nothing but an ordinary write-back, and goes ahead however that is answered.

So the page is now [retained at its write-back](bugs/pinned-page-loses-store.md), as the pipe's row suggests.

GFS2 loses such a read too, by its source. When a node gives up a file's lock, `inode_go_inval` calls `truncate_inode_pages`, which
takes no notice of pins. That was not run.
