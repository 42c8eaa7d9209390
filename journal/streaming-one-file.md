+++
topic = "speed"
+++

# Streaming one file

**The problem.** One node wrote a large file at 0.38 of the speed of the store's own disk, and another read it at 0.32.
The target is 0.5. A profile showed the node's one thread busy for 85% of both runs. About half of that was the
cipher, its copies and the socket; most of the rest was the kernel copying to or from `/dev/fuse`.

**How it was measured.** The store's disk was so busy with other work that plain `fio` on it gave 300 to 770 MiB/s. So
these runs had the store on `tmpfs`, on six cores of a machine at a load average of 100 or more, without
link-time optimisation. They compare builds, roughly, and say nothing about the ratio to a disk.

| MiB/s, 1 GiB in 1 MiB blocks | Write | Read on another node |
|---|---|---|
| Before | 335, 372, 428, 450 | 494, 622, 667, 715 |
| The connection on a thread of its own | 559, 594 | 773, 819 |
| And fewer wakes | 595, 569 | 808, 943 |
| And a large commit sent as it is put together | 625, 619, 621, 472, 608, 316 | 633, 763, 939, 345, 337, 429 |

The low figures at the end of the last row came while compilers were using the same cores; its last two of each had only four cores.

## A thread for the connection

While long transfers exceed 64 MiB/s, the disk's client lends its connection to a new thread
(`disk/src/client/wire.rs`). Only bytes move there. What is kept, resent and answered is still decided on the node's
thread, so nothing else had to become thread-safe. The connection comes back when the stream ends, since two more
wakes for each small request would cost the main job dearly.

Reasoned about and not tried: answering the kernel from other threads, which would help only reads; a second connection,
which would need an order between the two; and rustls's unbuffered interface, which in 0.23 saves one copy on
reading and adds one on writing.

## Fewer wakes

The receiver was faster than the sender, so it slept again and again, and waking it was a fifth of the sender's time.
A reader that knows how much is coming now sets `SO_RCVLOWAT`. Waking fell from 20 and 22% of the two senders' samples to 13 and 14%.

## What did not help

A commit copies each mebibyte together again from its pages. Sending the kernel's own buffer in its place, where the
two were the same, changed nothing in the profile and was dropped. Our guess at the reason: a buffer that does not start on
a page spans 257, so the kernel cuts each write in two. The copy now overlaps the sending instead.

## What is left

The writer's peak memory rose from 45 to 77 MiB, of a budget of 256, and glibc still held 57 MiB three seconds after the stream,
against 25 before. The ratio to the disk has to be measured again on an idle machine.

A read passes through four threads that each take 0.7 to 1 s for a gibibyte: the store's loop, the connection's thread,
the node's reply, and the reader itself, which the kernel makes allocate and charge each 4 KiB page. Going much
beyond 1 GiB/s needs all four to be cheaper.

## A second attempt, aiming at 0.7

These runs wrote and read 1,500 MiB in blocks of 1 MiB. The node, the store and `fio` shared four cores, and other work shared the machine and its disk. The plain disk itself wrote from 480 to 2,070 MiB/s.
So the ratio is still to be measured on an idle machine. Each build was followed at once by release 0.2.0.

| MiB/s | One writer | 0.2.0 | One reader | 0.2.0 | Four readers | 0.2.0 |
|---|---|---|---|---|---|---|
| Whole extents, and huge pages in the store | 871, 424 | 655, 747 | 772, 757 | 692, 1,010 | 770 | 1,023 |
| And requests pass between long replies | 910, 883 | 662, 746 | 1,043, 1,009 | 986, 975 | 1,093 | 1,146 |
| And past the store's cache after 64 MiB (1,000 MiB, three clusters) | 1,058, 1,069; 765, 412; 1,097, 1,150 | 744, 811 | | | | |
| The plain disk, in three calmer minutes | 1,403, 1,659; 2,074, 1,639; 732, 648 | | 410 to 620 | | 4,200 to 5,100 | |

**Writing is about 1.4 times as fast, and reading is no faster.**

- **Whole extents.** The node keeps what it was given, and pieces that follow each other are joined on the wire. That is what the attempt above lacked. A commit is cut where the store's stripes end, so a mebibyte is one write there, and not two.
- **The window moved as one lump.** A timeline of the samples showed the four threads taking turns, with half of the cores idle. Each end wrote or read all that it had before it looked the other way.
  Both now yield after each long piece. Idle time fell from 48% to 41% with four readers, but the rate did not clearly rise.
- **The store's page cache was the writer's limit.** Clearing fresh pages took up to 0.7 of a core here, where the VM's host must first supply them. Forcing the direct route gave 1,225 and 1,436, beside 839 and 424.
  A new library must [still be cached](the-stores-processor-time.md#caching-what-was-just-written), and the store cannot tell it from a stream. So the node says which commits lie beyond a file's first 64 MiB.
  The price is that the first reads of the rest come from the disk.
- **Sending fresh blocks ahead of their commit** (192f4d8, reverted) was to fill the gap while a commit waits for its record. On the direct route it gave 769, 919, 1,165 and 1,379, against 604, 796, 1,225 and 1,436 without.
- **More connections for reads** were imitated by two nodes that read at once. They got 1,364 together, where four readers on one node got 1,177. A gibibyte costs the reader 0.55 s, the store 0.55 to 0.75, the connection's thread 0.4 and the node's 0.4,
  so four cores could not show the gain. They were not built.

## A third attempt, on an idle machine

3,000 MiB in blocks of 1 MiB, on a 32-core VM whose processors lack AVX-512. Each row is one cluster, twice, in turn with the plain disk through its page cache.
With one connection, the threads at its two ends each took about 0.9 ms for a mebibyte, so they were the limit.

| MiB/s | Write | The disk | Read | The disk |
|---|---|---|---|---|
| One connection | 852, 770 | 334, 2,096 | 815, 785 | 1,904, 1,943 |
| **A second connection** (01ce14b6) | 1,225, 1,136 | 2,240, 2,308 | 1,291, 1,171 | 2,216, 2,381 |
| And commits of 32 MiB, not 16 (cb62ba1e, reverted) | 1,074, 1,072 | 2,038, 1,754 | 914, 1,183 | 2,058, 1,756 |
| And twice as many transfers at the store (the same) | 1,056, 1,012 | 1,646, 1,558 | 1,076, 1,012 | 2,252, 2,364 |

**That is half of the disk's speed, up from 0.4, and misses 0.7.** Commits do not touch reads, so the third row's reads show the noise. On four shared cores no gain could be seen.

The order between two connections, which put us off at first, needs nothing new. One state machine still keeps overlapping requests apart, and the store bars both connections together (`disk/src/client/sideline.rs`).
The first keeps half of the stream, since the link's gauge excuses losses only on a connection that carries bulk.

- **A reader's own thread now takes 0.8 to 1.1 ms for a mebibyte**, where 0.7 of the disk allows 0.6. The kernel has it allocate each 4 KiB page. That needs large folios, or reads that skip the page cache.
- **A writer's disk has no data to write for about 6 ms of each commit's 22**, in a trace on the shared machine. The log takes the intents before the data, and the landings and then the record after it.
  Sending blocks ahead (192f4d8) showed no gain on four shared cores, where this connection shows none either, so it deserves a trial on an idle machine.
- **Receiving took 0.85 ms before [records went into shared buffers](records-in-shared-buffers.md), and 1.25 after**, in separate runs on that kind of machine. Reads on one connection had been 934 and 1,038. The cause was not found.
  A machine with AVX-512 shows no such rise. There, sparing a copy at each end (8942f79d, reverted) saved about 4% of those two threads in writing and nothing in reading, and it failed the test of renewed keys.
