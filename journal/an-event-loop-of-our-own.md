+++
topic = "speed"
+++

# An event loop of our own

**The problem.** A task of the main job is about 130 wakes of some daemon, each with cold caches
([where-the-main-jobs-time-goes.md](where-the-main-jobs-time-goes.md)). In a profile of 24 nodes, tokio, `mio`
and the wrappers around tasks had about 12% of the nodes' samples, and `malloc` and `free` 5%. User time was 55%.

**How it was measured.** The machine was shared and busy, so the builds ran the job *at the same time* on the same
cores, each on a cluster of its own. Only figures of one run can be compared. They are processor time for a task,
in ms, without link-time optimisation unless it says so.

## The loop

`runtime::event_loop` is one queue of tasks, `epoll` and a heap of deadlines.

- A waker is a number, so cloning and dropping it touch nothing. A wake from another thread goes through a mailbox.
- The loop waits with no time limit. One `timerfd` is set only when a deadline comes earlier than all others, so a
  timeout that is cancelled costs no system call.
- Outboxes are emptied at the end of a turn, after all the tasks that might add to them.
- Room to write is asked about only once a socket has been full.

Tokio's loop stays, on a side thread, for connecting, signals and etcd's client. Replacing those would have been
much code for no gain. What is lost is tokio's budget, which makes a task yield after 128 operations on channels and
mutexes. Reads have a budget of their own here.

| Run | Nodes' user time: tokio | Our loop | And kept blocks | All daemons: tokio | Our loop | And kept blocks |
|---|---|---|---|---|---|---|
| 24 nodes, overloaded | 10.0 | 8.8 | | 22.3 | 20.7 | |
| 16 nodes, 120 tasks/s | 10.7 | 8.8 | | 27.3 | 23.9 | |
| The same again | 13.3 | 11.8 | 11.0 | 29.3 | 26.8 | 26.1 |

With link-time optimisation, as shipped: `50ddeee` against `3438f39`, which has the loop and the kept blocks. 24 nodes at
120 tasks/s, three runs. At so low a rate fewer wakes are shared, so a task costs more than it does at the peak.

| | Before | After |
|---|---|---|
| Nodes, user | 9.9, 9.7, 9.2 | 8.3, 8.2, 7.7 |
| Nodes, kernel | 7.8, 7.9, 7.4 | 7.4, 7.1, 6.9 |
| All daemons | 24.8, 24.7, 23.8 | 22.4, 21.9, 21.5 |
| A task's p99, ms | 488, 313, 270 | 474, 304, **716** |

## Kept blocks

Tuning glibc (256 blocks in each of its per-thread bins, no fast bins, no trimming) changed nothing: 9.1 ms against
8.8 in the second run above. So the cost seemed to be getting to `malloc` at all, and not what it does there.
mimalloc was dropped earlier for its memory, and was not tried again. `runtime::Allocator` keeps under 2 MiB of freed
blocks for each event loop and leaves the rest to glibc.

## Messages decoded in place

A message passed through a buffer before TLS and another after it, both of them the connection's own and so cold. Now it
is decoded where rustls leaves it. Nodes' user time in two runs: 11.0 and 10.1 ms before, 10.8 and 9.4 after. That is
hardly above the noise, but the code is no longer than it was.

## Tried or considered, and left

- **Huge pages for the heap**, again: 7.4, 6.9, 7.3 and 6.5 ms of user time, against 7.3, 6.9, 7.7 and 6.9 without, and
  no difference in the total.
- **No second read of `/dev/fuse`** to learn that it is empty. Not tried: that read follows the first at once, so its code is
  warm. Sockets already skip it after a short read.
- **A task of its own for reading `/dev/fuse`**, to skip the `select!`s around it. Not tried: they are what stops a fenced node
  from taking further requests.
- **A record layer of our own** after rustls's handshake. Not tried: rustls is 3% of a node's time, which is too little for
  taking that on.

What is left of a node's time is flat. The largest single item is waking other processes and being woken, at a fifth.
