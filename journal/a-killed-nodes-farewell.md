+++
topic = "fencing"
about = "why a killed daemon costs 0.3 s"
+++

# A killed node's farewell

## The problem

A killed daemon's locks were free after 2.15 to 2.21 s, of which the lease was 2.06. Its supervisor had usually emptied the kernel's cache long before.

## The options

| Option | Longest call | Cost |
|---|---|---|
| As it was | 2.3 s | |
| A lease of 1 s and a pulse of 0.1 s, tried on 18 nodes | 1.3 s | A pause of 1.4 s fences a node, and an idle one sends five times as much |
| Skip the lease when the port refuses | Not built | The kernel still has its pages, and a firewall refuses too |
| **The sentry says that nothing is left** (cffc0307) | 0.2 s | One row on the board for each inode whose attributes have a timeout |

## What the word means

The lease's end guaranteed that no page, end of a file, name or attribute is served. The last purge already saw to the first two. The others ended by their timeouts, and an aborted connection still answers from them.
So the board now lists each inode whose attributes have a timeout, and the supervisor or the undertaker drops those before the abort. Names need no list: the kernel checks a directory's mode at each step of a walk, and must then ask.

There is no farewell while the daemon lives, since it may be answering other nodes, nor if the connection was aborted first, since notifications then do nothing. The lease is waited out as before.

A sentry's answers are not encrypted, and a forged one could so far only skip the wait for a purge. A forged farewell would give stale reads. So it carries a secret from the view that no other datagram has.

The supervisor used to end at once, and its port then refused the fencer. It now stays until it has been asked, for 0.75 s at most, and the fencer asks from its first step on.
At first the fencer read one answer for each question, so one late answer left it behind for good. The refusal of a sentry that had left then came before its farewell,
and 5 of 36 runs of `killed-daemon-costs-its-lease` on a crowded machine waited out the lease. It now reads all that is waiting.

With a fence agent, the locks still wait for the agent or for a new mount, because the holders of file locks are alive until then.

## Figures

12 nodes on 4 cores at 80 tasks a second, in one run of a build that is not optimised for timing.

| Fault | Marked dead | The lease's step | Locks free | Longest task |
|---|---|---|---|---|
| A master is killed | | | | 0.11 s |
| The least busy node is killed | 0.02 s | 0.18 s | 0.27 s | 0.10 s |
| The busiest host is killed | 0.02 s | 0.16 s | 0.23 s | 0.30 s |
| The busiest host freezes | 4.57 s | 0.02 s | 4.66 s | 5.62 s |

Of the lease's step, 125 ms is the pause between dropping a file's attributes and [hiding its end](bugs/hidden-end-is-seen.md).
