+++
topic = "running"
+++

# A hostile user

**Four of thirteen attacks by a user with no rights did harm, and two of them got a healthy node fenced. The daemon now limits what one
user's requests hold, and lends a processor to starved threads that others may be waiting for.** The audit's `hostile` scenario
makes these attacks, and is part of `make test`.

## What was tried

Each ran for 10 to 30 s on one of four nodes. Meanwhile root stored to a mapped page, synced, and changed names, on that node and another.

| Attack | At 49bafaa | Now |
|---|---|---|
| 90,000 reads ahead (`POSIX_FADV_WILLNEED`) of single pages, while another node takes the file's lock | **Fenced**; 461 threads; root got `SIGBUS` and `EIO` | No error; 19 threads; root waited up to 6.6 s |
| 40 threads of idle priority fault and look up, on a core that 30 others keep busy | **Fenced twice in 30 s**; root got `SIGBUS` and `EIO` | No error; root waited up to 10.6 s for a directory's kernel lock |
| 200 threads ask for `security.capability`, as the kernel does before a truncate | **Root's page fault waited 26 s**, and all calls on the node were failed | They share one notice |
| 1,500 threads each write the same megabyte | **The daemon grew by 1,050 MiB** | By 321 MiB |
| 80,000 open files | 140 MiB, with no limit | At most 131,072 for each user |
| Missing names; 8,000 waiters for a `flock`; 1,500 readers; stopped processes; pages kept in pipes; buffers behind `userfaultfd`; a file's own mapping as its buffer; offsets up to 2^63 | Nothing | |

A buffer on another FUSE mount was not tried apart. It blocks where one behind `userfaultfd` does.

## Reads ahead

The kernel has room for 65,535 requests in the background, and writeback needs some. So the daemon keeps at most 1,024 reads that
nobody is waiting for, and fails the oldest. A read is surely such a one once its thread has asked for another.

**That alone changed nothing**: the node was still fenced, with 498 threads. Each read that lands in a recall cuts it, and the rest is
notified again by a new thread. The old thread is still there, and goes on when the read is answered. So a flood made a crowd of threads
that all walked the same file, and other files' recalls queued behind them. Now a piece that has been cut four times waits 20 ms to see
whether the read goes away, and reads ahead in such a file are failed at once.

The flood still filled the kernel's queue, which is one for all users. [That queue is now kept short](a-short-queue-in-the-kernel.md).

## Starved threads

A fault holds its page's lock until the thread has run again, and the kernel's page locks pass on no priority.

- *Excuse the recall to the master.* The other nodes would wait instead, and fail.
- *Kill the thread.* It needs a processor to die.
- *Give it ordinary priority and all processors.* The user can undo that.
- *Lend it real-time priority*, chosen: for 100 µs at a time, at first only while a recall has stood still for 400 ms or
  an answer has not been taken in for a second. We cannot tell who holds the lock, so every thread that has been starved for 100 ms gets a loan,
  [if it may hold one](bugs/loan-resets-niceness.md).

An attacker once kept a loan, in 1 of 232 tries, by starting another program from a second thread while the first thread had a loan too. We had taken the first thread's
policy for its own, and so left its number alone. Now that number is [always checked](bugs/loan-kept-for-good.md).

A thread that changes its own policy during a loan gets `EPERM`, because the loan is marked so that children do not inherit it. The attack's
own script met that, in 28 of its 40 threads, so its result above is weaker than it looks. The audit's version does not.

## Starved threads that hold up no recall

In the audit's `hostile-stall`, another user still waited up to 9.4 s. That is now under 2 s, by the three changes at the end of this section. Sampling the threads' kernel stacks showed two causes.

- **A store to a mapped page can lose every time.** The kernel throws a file's pages away when a `stat` brings a new modification
  time. Twenty starved threads stand in the queue for the page's lock to do that, and one is always ahead of the fault. Such a wait
  often ends only with the attack.
- **A starved thread holds a directory's kernel lock**, and no recall is waiting, so nobody lends it a processor.

| Tried, on 8 cores of a busy machine | Longest wait in each run, in seconds |
|---|---|
| Nothing | 6.0, 7.7 |
| Lending for 10 s after a recall was held up | 5.0 |
| Remembering who was starved | 3.5, 4.2, 5.2 |
| Also passing over threads that are merely busy | 4.8, 8.4, 8.7 |
| Also lending to a whole queue at once | 3.8 to 8.9 in six runs |
| Only having the kernel drop the attributes of a writable file that has pages | 4.0, 4.8, 5.1, all now on the directory |
| That, and remembering starved threads of low priority | 1.6, 7.2, 7.5 |
| That, and watching callers of low priority for starvation | 1.8, 2.4, 3.3 |
| That, but dropping attributes only during starvation, and only of files with one link | 3.3 to 8.3 in six runs |

The first four tries rested on a wrong guess, that the queue only moved too slowly. The best one is wrong: the simulator found that `link`
then fails in 4 of 200 seeds, because the kernel's count of links is never put right. Why the narrower rule loses the gain is not known.
So none of them was kept. These three changes were, later.

1. **A hot file's new times no longer cost it its pages.** Nobody sees the times in the reply to a lookup, so that carries a time which never
   changes, and still puts the count of links right. The reply to a `stat` is shown to its caller, but made to be dropped. That is not done while a new
   mode or a count of links is being put into the kernel.
2. **Starved callers are found without a recall.** A thread that falls silent after a reply is looked at in `/proc`. If it can run, and has not
   200 ms later, it gets loans for the next 10 s, as do the other starved threads of the machine. This costs one look for each such silence, on another thread.
3. **The whole queue for a page has a loan while its head runs.** A page's waiters wake each other one by one, so each of twenty needed a turn of its own, and
   a recall took the page away in between. The store then went to the back of the queue for the next page. Most of the waiters make no request, so they are remembered too.

| On 8 cores of a machine whose load was 15 to 120 | Longest wait in each run, in seconds |
|---|---|
| Before | 1.5, 3.8, 4.0, 4.2, 4.7, 5.5, 7.3, 7.4, 8.4, 9.4 |
| The first two changes | 1.3, 1.4, 1.4, 2.0, 2.1, 2.3, 2.5, 2.6, 3.3, 5.8, 8.2 |
| All three | 0.8, 0.9, 1.0, 1.0, 1.1, 1.1, 1.1, 1.1, 1.6, 1.7 |

After the first six runs with two changes I took the matter to be closed. The two long waits came only when I ran one seed again to keep its record.
Two later runs of the whole `hostile` scenario, beside two other clusters and a build, gave 2.2 and 4.5 s. In the first of those the longest waits were for the directory. One run under `bounce` gave 3.0 s.
So the queue did also move too slowly, and the first four tries had failed because there were two causes.

## What is left

- A loan reaches any starved thread that is in the kernel's code for files, even one that never uses the mount. That thread's own `sched_setscheduler` then gives `EPERM`:
  82,654 of 86,201 such calls did, in a program that made them in a loop beside an attacker. If the daemon is killed during a loan, [the undertaker now ends it](bugs/loan-outlives-daemon.md).
- Limits are for each user number. A range that `/etc/subuid` lists [now counts as one user](bugs/many-user-numbers-deny-locks.md) for locks and open files, but [other ranges](bugs/unknown-user-numbers-deny-locks.md) multiply the limits.
- A user can slow the node for others. Each new starved thread can hold a directory's kernel lock for about half a second before it is noticed.
- **Helping every starved thread for 10 s made an overloaded machine collapse.** At the main job's peak, with 96 nodes on one machine, one run in three fell to
  150 tasks/s and gave six `EIO`s (d0324bb). Each daemon found the same thousands of honest threads, and watched them all at real-time priority. So lasting help now goes only
  to threads under `SCHED_IDLE` or with a niceness of 10 or more. Others are helped only while somebody is held up, as they were before. With a debug build on a busy machine,
  one run each, tasks a second went from 224 to 1,094, and the helping threads' time from 704 s to 64. A farm of many nodes on one machine whose jobs are all that nice could still collapse.
- The smaller trial that missed this had shown a cost, and we had taken it to be small. With 12 nodes and 500 render processes on four busy cores, the daemons' other threads
  went from 7% to 16% of their main threads' time. Tasks a second went from 167 to 157, and with 48 processes from 165 to 177, in one run each.
- Loans to a page's queue run side by side, so a user with many threads could be ahead of other programs on several processors. Pauses keep that to half of the time.
- A thread that is starved by a frozen control group, or by real-time programs, is not helped. Both need privileges.
