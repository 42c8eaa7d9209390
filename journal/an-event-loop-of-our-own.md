# An event loop of our own

**The problem.** A task of the main job is about 130 wakes of some daemon, each with cold caches
([where-the-main-jobs-time-goes.md](where-the-main-jobs-time-goes.md)). In a profile of 24 nodes, tokio, `mio`
and the wrappers around tasks had about 12% of the nodes' samples, and `malloc` and `free` 5%. User time was 55%.

**How it was measured.** The machine was shared and busy, so the builds ran the job *at the same time* on the same 14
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

## Kept blocks

Tuning glibc (256 blocks in each of its per-thread bins, no fast bins, no trimming) changed nothing: 9.1 ms against
8.8 in the second run above. So the cost seemed to be getting to `malloc` at all, and not what it does there.
mimalloc was dropped earlier for its memory, and was not tried again. `runtime::Allocator` keeps under 2 MiB of freed
blocks for each event loop and leaves the rest to glibc.
