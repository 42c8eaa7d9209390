+++
topic = "locks"
+++

# One deadline, passed down with the call

**A system call has 25 s. Each of its requests gets what is left, as a `Deadline` that every wait beneath it finds. When a call that is
queued in the kernel runs out, only the request ahead of it is failed.** This replaces the second half of
[a deadline for a whole call](a-deadline-for-a-whole-call.md). Its guesses about overtaken calls have since been replaced:
see [outages and jams](outages-and-jams.md).

## The problem

Five mechanisms shared the job: 26 s for each call into the file system, 25 s for each lock, 20 s for the mount's own waits, 20 s for the
supervisor's hold, and a watcher that failed every waiting call on the node when any thread seemed to be 26 s old. For the next three
seconds all calls then had 20 ms.

That watcher took any thread in an uninterruptible sleep for a call in a kernel queue. So an ordinary user could `stat` a file, block in
`posix_spawn`, and fail root's `fsync` on a healthy cluster. Under `bounce`, one slow call took all its neighbours with it. No test
looked at the neighbours of a call that ran out of time.

## What was built

| Question | Answer |
|---|---|
| How does a deadline reach a wait? | It is set while the call's future is polled, as the head start was, and the head start is now part of it. An argument would have changed about a hundred signatures, to be forgotten in the next. |
| How old is the call? | As before, from the requests of its thread. |
| How old is a thread that comes out of a kernel queue? | As old as the call ahead, but no older than the last *census* that did not find it blocked. A census reads `/proc` for every thread of the machine. It is taken every 3 s for as long as ages are followed ([why](attacking-as-an-ordinary-user.md)). It replaces the roll call, and what that knew of user time and birth. |
| What if an old call queues behind a young one? | The young one is failed, if it was under way when the old one fell silent, and is about an inode that the old one had just asked about. If the old one is still queued 2 s later, the other requests that were under way go too; for that only waits that we have seen count, and no guesses. |
| And the supervisor? | A request carries its age between the two processes. The supervisor fails its calls when the oldest is 25 s old. |

A wrong guess about a thread's age now costs only that thread's own call, and only if the call has to wait.

Options that were not built:

- *Fail a request from outside at its deadline*, by dropping its handler. That needs no care in the handlers, but one that has changed
  something must tell the kernel's caches so before it answers.
- *Take an arrival just after a failure for a queued call*, with no census. That is what failed the neighbours.
- *Find out which lock a thread waits for.* `/proc` gives the function, and not the object.

## The page fault of 34.5 s

We could not tell from the old record which of these it was. All were real, by reading, and each lets a fault start afresh.

1. A fault is many requests. The kernel hides the failure of a window, asks for the page alone, and tries that twice. A Rust program
   then catches `SIGBUS` and faults once more. After it had failed all calls, the watcher forgot every age, and only the three seconds
   of 20 ms kept those retries short. Now a thread keeps its age through twelve failed reads.
2. The fifth read of one inode was taken for a new call, failed or not.
3. Time in the supervisor's hold did not count once the daemon had the mount back, and ages did not outlive a fencing. A read that
   was held for 15 s then got 25 more.
4. A fill waited for its turn behind a truncate's notice, and for data that was being read ahead, with no limit at all.

The audit also ends a call that died of `SIGBUS` only when it has reaped the process, and it starts each replacement before it looks at
the next. With 96 nodes on 8 cores that adds to the figure. We left it so.

`deadlines::each_call_ends_in_time_and_fails_only_what_it_waited_behind` has a case for the neighbour, the old call behind a young one,
the fault and the hold.

## What the simulator then found

`glockworks-sim run waits` has up to 22 programs queue in the model's kernel through outages of up to a minute. The design above passed the real
tests and the audit's long outages, and **broke the 30 s in 12 of 300 seeds**. I had taken the kernel's queues to be fair. Each one is, but a
rename needs three locks, a write waits for one page after another, and a fault locks its page again for each try. So a call can be
overtaken by younger ones, before it has sent us any request.

| Added | Seeds over 30 s |
|---|---|
| A fault that will read again ends younger reads of its page. A thread that has been blocked for 27 s, and has woken meanwhile, ends the requests that were under way when it last woke. | 12 of 1,000 |
| A thread that the censuses saw blocked keeps its own age, though the call ahead was younger. A truncate or write that has its answer may still wait for pages. | 10 of 2,000 |
| A request shows trouble while it waits, not only once it ends. A failed check of permissions does not end an `open`. | 6 of 2,000 |
| A census no longer forgets a thread that has just left its queue. It is taken more often while a call is about to break the promise. | 1 of 3,000 |
| A late answer that succeeds is not counted as a failure. A failed read ahead does not end the call that its thread has gone on to. | 0 of 2,500 |

Any program can look like an overtaken call. So these guesses are made only when some request has really waited 11 s during that
call, which one failure does not cause and a user cannot feign. Then they can fail calls that were not in the way.

## What is left

- In seed 1230 of that last run, a healthy node gave up during the outage, because a dirty page could not be written back. Such pages are [now kept](bugs/stores-lost-while-masters-away.md).
- None of this had been run with 96 nodes when it was built.
- A loop of lookups or `stat`s that each take over 3 s can still be taken for one call, and then one of them fails. That has since been [narrowed](bugs/slow-loop-taken-for-overdue-call.md).
- A node without a lease fails all its calls together. They do all wait for the same thing.
