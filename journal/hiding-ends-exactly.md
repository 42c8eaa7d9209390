+++
topic = "fencing"
about = "why no call returns the size that hides a fenced node's ends, and why its programs still live"
+++

# Hiding ends exactly

## The problem

With no agent, a failed node's kernel is given a size of 2^62 for each file that is open for reading, so that `sendfile` must ask. [A `stat` or `SEEK_END` could return that size](bugs/fenced-node-shows-false-size.md).

## The rule

**An end is hidden only when no call can still return it.** `supervisor::ends::hide` is the one place, for a fencing, a crash and a stop.
Both calls read the size only after the kernel has found the attributes cached, or has had our reply. So it does three things first.

1. It drops the attributes. The kernel then also ignores those in replies that are on their way.
2. It fails the one request that a frozen daemon may be about to answer. The daemon puts its number on the board, and then looks once more for a cover.
3. It sees each of the machine's threads leave the stretch between there and the size.

The third is no new mechanism. Every growth of a file that is being read [waits in the same way](readers-of-a-growing-file.md), and that code has moved to `machine::stretches`.
It had been [turned down](bugs/hidden-end-is-seen.md#what-was-tried), since a node could not make its fencer wait. That ended when [locks began to wait for proof](no-lock-moves-without-proof.md), and nobody had looked again.

## Options

| Option | Verdict |
|---|---|
| Kill every program that has a file open | Built in 88d72193. It is exact by construction, and 450 lines shorter. But a pause of 5 s would end every job on the node, and under a watchdog a long outage of the disk would end every job on the farm. It also [killed the checker in 7 of 30 scripts](programs-outlive-their-node.md), and about 440 scripts make such faults |
| Kill only those that can read a file | Only reasoned. Every render has a texture open, so it spares next to nobody |
| Kill only those that read through the page cache | Not exact. `copy_file_range` and asynchronous reads stop at the kernel's size through any handle |
| Keep those files from growing until the node is back | One task in ten reads the shared log, so one frozen node would stop the farm |
| Kill a reader when its file is about to grow | The kindest that hides nothing. But a cut-off node cannot be told, so it needs the row above too |
| **Wait for the threads** | Chosen. P46 stands, and no test changed |

**A wrong guess.** I took starved threads for the whole bug. But a reply that a frozen daemon sends after its fencing is dropped by the kernel, and `SEEK_END` then returns the size that is there. No wait covers that, hence the second step.

**Another.** My first version waited for any thread that was asleep on a page with `attr` or `stat` on its stack. A truncate on any mount matched that, and might itself be waiting for the failed node's lock.
Two runs of the audit got their proof 20 s late, when calls ran out. Their sleepers were not identified, but [`sleeper-holds-up-proof`](../tests/bugs/stuck/sleeper-holds-up-proof.py) shows the same wait with a truncate. Of the sleepers, only a seek now counts.

## The cost

- A failed node lists the machine's threads once, if it has a file open for reading. After a crash that runs beside the 125 ms that it waited anyway.
- A thread that is starved within a `stat` or a seek holds up the proof. It is lent a processor, except after a crash, when the book of loans is closed.
- A seek that waits for a page whose read is held keeps the proof back until calls are failed, 25 s into the cover. A stack does not name the mount, so such a seek on any other FUSE mount does that too, for 30 s at most.

## What is left

- [Appends fail](bugs/fenced-node-fails-appends.md) while an end is hidden.
- `statx` with `AT_STATX_DONT_SYNC` shows the kernel's size, whatever that is. The flag asks for no more.
- A program outside the daemon's process namespace cannot be seen. [It is refused](bugs/outsiders-are-refused.md) all but what is cached, and has only the 125 ms.
