+++
topic = "speed"
about = "every copy and checksum between the store's page cache and the kernel; TLS records of our own; what the event loop could still save"
+++

# The path of a byte

**The problem.** A task of the main job reads 440 kB and writes 116. At full size it took 10 ms of processor. Of that the sockets had 13.7%, the store 12%, `memmove` 2.2%, the cipher 1.3%, and rustls around the cipher about 1%.

## Every pass over a byte

| A byte that is read | Before | Now |
|---|---|---|
| The store copies it from the page cache, and checks its sector's sum | 2 | 2 |
| It is joined to its header, its room is zeroed, and rustls copies it in and out | 4 | 0 |
| It is sealed, sent, received and opened | 4 | 4 |
| It is copied out of rustls's record, and into the reply | 2 | 1 |
| The node checks its block's sum, and the kernel copies it | 2 | 2 |
| **All** | **14** | **9** |

| A byte that is written | Before | Now |
|---|---|---|
| It is copied from the kernel and out of the reader's buffer, and the node sums its block | 3 | 3 |
| TLS and the socket, as above | 10 | 5 |
| The store sums its record, copies it into the batch, and adds it to the parity | 3 | 3 |
| A checkpoint sums its sectors, and copies it into the page cache | 2 | 2 |
| **All** | **18** | **13** |

These are counted from the code. The kernel also zeroes each page that it takes for a socket or a cache, and the node retains a mapped page.

## Records of our own

[They were left once](records-in-shared-buffers.md), for a gain of 2.5%. Now rustls shakes hands and makes every key, and `net::records` seals and opens with its provider. The wire is TLS 1.3 still, and the tests talk to rustls itself.
The first version refused every ticket, since our servers send none. But these streams also greet etcd, which does, and `server-key-cannot-be-revoked` caught that.
A piece of 8 KiB or more is sealed from where it lies. The check of a revoked peer moved into the stream, which spares each message a layer.

Two clusters of 6 nodes ran `render` at once, with one seed, on the same four cores of a crowded VM, at the peak's rate for each node. Both builds were guided. The new one had the old counts, so its changed functions had none. It also had the two changes to the store that are in the last columns.

| ms a task | Nodes | The store's loops | Its log's writer, with the parity in words | Its workers, with room taken by the stripe |
|---|---|---|---|---|
| Before | 5.37, 7.93, 6.16 | 1.20, 1.45, 1.38 | 1.17, 1.26, 1.28 | 0.17, 0.17, 0.14 |
| After | 5.27, 7.98, 6.04 | 1.11, 1.42, 1.22 | 1.11, 1.25, 1.08 | 0.08, 0.11, 0.10 |

So the nodes gain 1 to 2%, counting the runs below, and the store's loops about 7%. **My wrong guess** was 3 to 4% of a task, from a trial against `tokio-rustls`, whose gain had mostly been taken since.

Three later runs of 15 s also had [long writes kept out of the log](what-the-store-writes.md), which changes nothing in the nodes. Every answer was right in all six, and no latency could be told apart.

| ms a task | Everything | Nodes | The store | Written to its disk, kB |
|---|---|---|---|---|
| Before | 10.18, 9.88, 10.44 | 5.44, 5.25, 5.65 | 2.75, 2.71, 2.74 | 331, 343, 343 |
| After | 9.84, 9.61, 9.89 | 5.28, 5.18, 5.45 | 2.59, 2.50, 2.43 | 323, 332, 325 |

That is 3 to 5% in all. Six nodes share few batches of the log, so the store costs twice what it does at full size. Neither change was timed at full size by itself.

## The cipher and the checksums

One core of an AMD EPYC with VAES and VPCLMULQDQ, the best of nine tight loops.

| AES-128-GCM | 16 KiB, GB/s | 100 bytes, ns |
|---|---|---|
| **aws-lc-rs**, in place; from one buffer to another | 18.9; 18.5 | 103; 110 |
| graviola | 13.6 | 192 |
| ring | 9.1 | 116 |

| CRC-32C, GB/s | 512 bytes | 4 KiB |
|---|---|---|
| **crc-fast** | 39 | 53 |
| crc32c | 18 | 24 |
| Eight sectors at once, by the `crc32` instruction | 48 | |

Both already used the widest instructions. Metadata still went through `crc32c`, and now does not.

## Huge pages, with no allocator of our own

e59cd4b5 asked for huge pages for the code, and for a long block that it left free in glibc's heap. It was reverted for a form whose share of the heap follows the daemon's budget. These are the nodes' ms a task, measured as above.

| | Without | With |
|---|---|---|
| The code | 6.44, 5.91, 6.82 | 6.30, 5.72, 6.55 |
| The first 30 MiB of the main thread's heap | 7.19, 5.44 | 7.01, 5.20 |

Two earlier runs of the heap's had a seed for each cluster, and so different jobs: -4% by glibc's tunables, and +2.4%. The block also ended a node's page faults, 7 a task, since glibc no longer gave its heap's end back.

## Bounded, and not built

| Idea | Most that it could save | Why not |
|---|---|---|
| Open a record straight into the reply | A warm copy of 16 KiB takes 0.12 µs, beside 0.87 for the cipher | The library wants initialised room, and one byte more than the payload |
| No read of `/dev/fuse` that finds it empty | 0.2%. In a trace, 3,047 of 7,053 reads did, at about 1 µs | The other way is a level-triggered `epoll`, and the 959 second reads that found a request would each need another wait |
| Fewer calls of `epoll` | Nothing. 38 of a node's 13,276 did not wait and found nothing | |
| Setting the timer less often | 0.1% | |
| One send for several messages | Nothing. A turn makes one for each peer | |

A third of the sockets' time is the wake of the receiver, which in a virtual machine is an interrupt of about 7 µs. Only fewer messages save that.
