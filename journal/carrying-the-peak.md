+++
topic = "speed"
+++

# Carrying the peak

**The problem.** At `95643a6`, 96 nodes on one 32-core machine did 1,600 to 1,930 of the peak's 2,000 tasks a second,
at about 15 ms of processor time each ([where-the-main-jobs-time-goes.md](where-the-main-jobs-time-goes.md)). No one
thing cost much, so this is a list of small steps. The event loop and the kernel's requests have entries of their own.

## How small gains were measured

One after another, runs of one build differed by 8% even on an idle machine, which hid every step here. So the builds
ran *at the same time*, each on a cluster of its own, and processor time for a task was compared within one run.
Waits can only be judged at full size, and were. Those runs were 10 to 12 s long, so the cold start is more than 1% of
them, and they were not checked; the [earlier measurements](earlier-measurements.md#against-the-targets-at-7c17cbc) are the checked ones.

Timing each task against when it was due showed two things.

- **The p99 is the first second.** On 24 nodes and 8 cores the p99 was 220 ms over the run, and about 70 ms in any
  second but the first two. Every read is then a miss, of an inode that the node has never seen.
- **Overload shows first in the output directory.** A node's creates, renames and unlinks there queue on the kernel's
  lock for it, and its holder must be scheduled several times before it lets go. In an overloaded run that step took
  1,500 ms of a task's 1,700.

## Fewer round trips

All daemons' processor time for a task, in ms, over the first 30 tasks of each of 16 nodes. Two runs.

| | | |
|---|---|---|
| Before | 19.1 | 18.3 |
| A hot file's lookup asks no host (`48f76a0`), and a mapping's second window comes with its first (`879abc1`) | 18.3 | 17.0 |
| And no inodes fetched ahead at all | 17.9 | 16.7 |
| Or only after 11 misses in their directory, not 2; about as `e5aa1ed` does | 16.8 | 16.3 |

The first needed a rule: nothing that the kernel trusts without asking again may change under a deferred lock. So a
`chmod` or `chown` of a hot file now ends its deferral for a moment.

The last is less sure than it looks. One full-size run of each, at 1,500 tasks/s on a noisy host, gave a p99 of 1,900 ms
for 2 misses, 1,414 for 12 and 3,140 for none, but had the first second quickest with 2.

After a listing, the neighbours' locks are now asked for and not only tried, since a walk will want them all. A `find`
over 10,000 files that another node had just unpacked took 2.1 and 2.0 s, against 5.5 and 6.1.

## The compiler

The nodes' user time for a task, in ms, in two overloaded runs of five clusters at once.

| | | | Kept |
|---|---|---|---|
| Link-time optimisation, as before | 14.8 | 10.4 | |
| And one unit for each crate (`f654a32`) | 13.4 | 9.3 | Yes |
| Or guided by a profile of the five workloads | 11.3 | 7.9 | No |

The profile would save a further 3 to 7% of the daemons' time. But it is a binary file of 3 MB that every change makes
staler, it fits one compiler version, and the link had not ended after 13 minutes; with LLVM's SLP vectoriser off it took
7. Optimising for size was no better than before (3.3 against 2.9, in single runs).

Switching address randomisation off took 15% off the nodes' user time in both of two runs. That suggests that 96 copies
of one program, at 96 addresses, wear out the branch predictors. It would not matter on a real farm, and is not shipped.

## Sharing the cores

With more nodes than cores, `up` now keeps each node to a few of them and has it wait its turn (`SCHED_BATCH`,
`6ec12ab`). This changes nothing for a node that has a machine to itself. The peak, 10 s, in one sitting:

| | Processor, ms a task | p50, ms | p99, ms |
|---|---|---|---|
| Neither | 13.9, 12.9, 12.7 | 397, 173, 111 | 1,900, 738, 474 |
| Waiting its turn | 12.1, 12.1, 12.1 | 159, 118, 91 | 618, 517, 460 |
| Eight cores each | 12.6, 13.0 | 118, 133 | 565, 907 |
| Both | 12.2 | 93 | 460 |
| Both, with two cores each | 12.1 | 80 | 488 |

Four cores each were shipped at first. In a second sitting, on a noisier host, one and two cores gave p99s of 2.0 to
5.3 s, four 0.5 and 2.0 s, eight 0.9 and 1.1 s, and all 32 2.3 s. So it is eight.

Giving the nodes no more weight than the programs made the p50 worse in three runs of three, by 1.8 to 2.4 times.

## The host was the limit after all

I had put the output directory's trouble down to the kernel's lock, because its host used only 58% of a core. The
scheduler's own counts showed that it also waited 31% of the time for one: it was never idle. In `append` and `hotdir`
it spent 52 to 55% of its time in the kernel, half of that in waking the nodes that it answered.

| Option | Result | Kept |
|---|---|---|
| Give the busiest nodes the highest priority, from outside | Where it caught the host, p99 1,900 and 783 ms against 3,049 and 1,414. It still waited 23 to 26% | No: it would help only nodes that share a machine |
| A *courier* thread makes the system calls when a turn has three or more sockets to write | Below | Yes |

Alternately, without link-time optimisation. The first run without it was on untouched memory.

| | Without | With |
|---|---|---|
| `render` at 1,800/s: p99, ms | 5,841, 760, 1,844 | 806, 363, 1,021 |
| `hotdir`: creates/s | 10,542, 11,669, 11,933 | 17,685, 17,595, 16,782 |
| `append`: lines/s | 19,373, 20,022, 19,362 | 31,802, 29,815, 30,505 |

In the last run without it, one task waited 10.9 s, with no fault. That was not traced. The masters' queues are in order of age and cannot starve anyone. A fault
could, by losing its page again and again before it ran ([a-deadline-for-a-whole-call.md](a-deadline-for-a-whole-call.md)), but nothing ties this wait to that.

## What did not help, and wrong guesses

- **One lock for many pages** was the next idea on the list. Before building it I halved the kernel's read-ahead, which
  halves a tile's locks and bytes: 14.2 and 13.9 ms against 14.4 and 13.6. So it was not built.
- I expected to gain most by not fetching inodes ahead. It gained least.

## Looking for cliffs

At `1cd0649`, with 24 nodes on an idle machine of 8 cores, which is a quarter of the peak on a quarter of the cores. One
checked run of 10 s each. There is no cliff, and the waits are a tenth of those at full size, where a task costs more and
one host has four times the work. The mix of readers and writers was not varied.

| Processes | Tasks/s | Otherwise | p50, ms | p99, ms |
|---|---|---|---|---|
| 1,000 | 500 | | 14 | 38 |
| 1,000 | 500 | 16 textures | 8 | 19 |
| 1,000 | 500 | 16,384 textures | 15 | 35 |
| 1,000 | 500 | Tiles share no page | 11 | 34 |
| 96 | 500 | | 11 | 33 |
| 4,000 | 500 | | 10 | 30 |
| 24 | 250 | | 11 | 25 |
| 1,000 | 50 | | 10 | 21 |

## A machine whose memory has never been touched

The first run on a new virtual machine was far the worst each time: about 1,350 tasks a second, with the nodes' system
time doubled to 9 ms a task. Each node keeps its own copy of the textures in the page cache, a gigabyte of new pages a
second in all, and we take the cause to be the host supplying those one fault at a time. A local disk needs one copy.
Nothing was done about it.

## What came of the next ideas

1. *No commit before asking the host*: built, and [taken out again](bugs/crash-in-big-directory.md).
2. *A host's receiving and decrypting on other threads*: not built. It was [waiting for a core](a-busy-host-goes-first.md)
   as long as it ran, so that came first.
3. *The host's name in the master's grant*: [built](round-trips-on-separate-machines.md), with no gain beyond the noise.

## Next ideas, none measured

1. **Two commits in flight.** A change at a host waits for the commit before its own, which adds half a round trip three
   times under the kernel's lock on the output directory. That lock holds a node to 15 to 19 tasks a second on separate machines.
2. **A host's receiving on other threads**, for `hotdir` and `append`, which one thread still limits.
3. **Read small files past the page cache at first sight.** Most textures are read once on a node, and their new pages are
   what we blame for the first run on a new machine. It would cost programs that read in small pieces.
