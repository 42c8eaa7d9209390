+++
topic = "kernel"
+++

# Splicing write-backs

**Conclusion.** While a node's kernel has a writable page, the daemon reads `/dev/fuse` with `splice`. A write-back then brings the cached pages themselves, and the daemon opens nothing to retain them.

## The problem

Each page that is written back must be [retained](bugs/pinned-page-loses-store.md), in case it is pinned. A helper thread opened the file for that, and the kernel took it for any program's open.
So it made [false events](bugs/mapping-gives-false-close-event.md), [broke leases](bugs/store-breaks-own-lease.md), and [waited for virus scanners](bugs/scanner-stalls-node.md) in the middle of a recall.
Under a lease, or beside a `syncfs` of a detached mount, it could not open the file at all.

## Options

| Option | Result |
|---|---|
| Keep one descriptor from a file's first mapping to its last close | Not built. It still makes events, the kernel then refuses leases, and it keeps the mount busy |
| Splice every request | The first prototype. Every request takes two calls, and a daemon that froze between them hid a write-back from its supervisor |
| Read plainly, then fetch the pages with a `RETRIEVE` notification and splice only its answer | Not built. The answer waits in the same queue as all requests, and nothing tells which is next |
| **Splice while a write-back can come** | Chosen. The node already lists the files that have writable pages, for the sake of crashes, so that list decides |

The simulator asserts that no write-back comes while that list is empty. If one did, its pages would count as not retained.
Its first run failed, on a write-back that followed its handle's release. Only the model sends those, for a program that it has given up, so they are excused.

## The gap between the two calls

A page cannot be dropped until its write-back is answered, so the supervisor must be able to find the request that a frozen daemon has just taken. It finds its head on the doorstep, into which the daemon reads.
Before a `splice`, the daemon now marks the doorstep, and a supervisor that sees the mark copies the head out of the pipe with `tee`. The read of the head replaces the mark, in the kernel.

Once the head has been read, the pipe holds a program's own bytes, which must never be taken for a head. So each mark has a new number, and the supervisor believes its copy only if the mark is the same afterwards.

## The second open

We took it that the events would end with that. They did not for a program that stored to a page again after its `msync`. Its retained page then differed, as after a late store, and the daemon opened the file to cause a fill.

| Option | Result |
|---|---|
| Ask by `RETRIEVE` whether the page is still cached | Not built. By reading, older kernels also answer for a page whose read has not been sent yet, which would hide a late store from a sync |
| Recall the page, and open the file only if it still differs (cf92bc27) | It ended the events. But it drops pages under live pins: `ring-read-into-mapping-is-refused` came back |
| **Write the page's present contents, if nothing else has touched it** | Chosen. That is right for both kinds of store, so they need not be told apart. The write goes into the backlog at once, where fills and later write-backs wait for it |

The look that comes once a second now passes over the pages that may still be cached.
So a late store to a page that the kernel dropped by itself waits for that page's next use, on any node, or for its frame to be let go.

## The supervisor's write-backs

The supervisor splices too. It retains up to 4,096 of the pages that it acknowledges, and when it hands the mount back, each that has changed becomes one more write-back.
That is safe because no page is filled, and nothing changes the file, during a cover. It [keeps a store](bugs/ended-read-loses-pinned-store.md) that was lost in silence.

## One page less

The kernel fails a request that does not fit into the pipe, where the header takes a page of its own. Without `CAP_SYS_RESOURCE` a pipe has at most `fs.pipe-max-size`, which is 256 pages by default.
So a request has 256 pages where the daemon can have a longer pipe, and 255 elsewhere. The machine on which this was built allows only the short one, so **splicing through the long one has not been run**.

An append of up to 1 MiB is promised to be whole. It now keeps the file's lock from piece to piece, as [a long write](bugs/long-write-is-split.md) does, and ends short only if its writer stands still for 2 s in between.
With the short pipe, one more case can end short in a race: an `RWF_APPEND` of exactly 256 short segments, through a handle without `O_APPEND`.

We had taken it that such an append was always one request. But a buffer of 1 MiB that is not aligned lies on 257 pages: release 0.6.0 cut 16 of 16 short beside another node's appends.

## What it costs

These are from the `quick` build, on four cores of a crowded machine. The system calls are the daemon's, counted once by `strace`.

| | Before | After |
|---|---|---|
| System calls for a `statfs`, with no writable page on the node | 17.9 | 17.8 |
| The same, beside a writable mapping | 18.9 | 20.3 |
| For a store to one page and its `msync` | 117 | 83 |
| The main job on 4 nodes, two runs: requests from the kernel for each task | 63.0, 58.5 | 47.6, 48.8 |
| The cluster's processor time for each task, in ms | 16.9, 14.4 | 14.2, 12.8 |

So while the node has a writable page, a request costs one call more, or two if it is longer than 80 bytes, and a write's bytes are copied once more.
The later build also had a few unrelated changes, which the main job's figures include.

## What is left

A kernel that writes back from copies brings only the copy. There the daemon [still opens the file](bugs/daemon-opens-mapped-file.md).
