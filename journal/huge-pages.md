+++
topic = "speed"
about = "a daemon's code and heap in huge pages save about 3% of a node's time each"
+++

# Huge pages for the daemons

**The problem.** A node's wake takes about 70 µs, where the same request takes a few in a tight loop. It touches a little of hundreds of pages, and other processes have taken its translations meanwhile.
Two [earlier](a-guided-build.md) [trials](a-cheaper-wake.md) saw a gain of about the size of their noise. One dropped the heap's huge pages because an idle node then held 26 MiB in place of 5.

**Chosen.** `runtime::huge_pages` does both for the store, masters and nodes, with no setting of the machine.

## Each by itself

Two clusters of 6 nodes ran `render` at once, with one seed, on the same four cores of a crowded AMD EPYC VM, at the peak's rate for each node. Both were guided builds of 04b9ae2b, and a preloaded library gave the advice.
Figures are the nodes' processor ms for a task, one for each run.

| | Without | With | Change, % |
|---|---|---|---|
| The code | 6.44, 5.91, 6.82 | 6.30, 5.72, 6.55 | -2.2, -3.2, -4.0 |
| The first 30 MiB of the main thread's heap | 7.19, 5.44 | 7.01, 5.20 | -2.5, -4.4 |

Two earlier runs of the heap's had a seed for each cluster, and gave -4% (by glibc's tunables) and +2.4%. Different seeds make different jobs, so those say little.
The heap's pages also end a node's page faults: 0.2 a task in place of 7, since glibc no longer gives its end back and takes it again.

## The code

| Option | Why not, or why |
|---|---|
| Copy it into anonymous huge pages | Each of a machine's daemons would have its own copy, in memory and in the processor's caches |
| Run the program from a tmpfs with huge pages | Only `up` could |
| **Ask the kernel to collapse the file's own pages** | They stay shared. It works on ext4 under Linux 7.3, and a kernel or file system that cannot just refuses |

The code must lie at the same place within a huge page in the file and in memory, and the linker puts the busiest code last, in a page that the data shared. One empty section with an alignment of 2 MiB mends both.
One call for the whole range ended at the first mapping that was too short, so each page gets its own.

## The heap

glibc's `hugetlb=1` gives a huge page to every thread's heap too: a busy node held 35 MiB, against 18 without and 20 with what was chosen. Advice for the heap's end is lost whenever that moves.
So the daemon takes one long block at its start, advises on it, pins a block behind it, and frees it. `malloc` cuts later blocks from it.

The price is that this part of the heap never goes back to the kernel, and that each of its 14 first touches may have to compact memory.
