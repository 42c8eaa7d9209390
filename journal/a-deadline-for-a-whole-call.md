+++
topic = "locks"
+++

# A deadline for a whole call

How calls are ended has changed since: see [one deadline](one-deadline.md). The head starts are as told here.

## The problem

Each request had 26 s, and system calls still took 30 to 35 s: `audit run calm --nodes 96 --seconds 60 --hot-policy bounce
--seed 2794558056` on 10 cores. It failed again at 54da856, and the traces of lock modes showed why. A round of the
directory `probes` took 3 to 5.6 s. During one rename of 30 s, its node was granted that lock seven times: five times
shared, for 2 to 11 ms, which is one request each, and twice exclusive. The median exclusive tenure was 159 ms, against 6 to 8 ms
for hot files, which fits a rename keeping one directory while it queues for the other. A `getxattr` in the same
directory took as long as the renames did. The same sum also broke the promise when an outage began under calls that were already old.

So there are two jobs: to make such calls shorter, and to end them in any case.

## Knowing a call's age

The kernel says which thread sent a request, and nothing about its system call, or about how long it queued for a kernel lock.

- *Count from when the node last had no slow request.* Sound, but under lasting overload every call would fail. Not built.
- *Search all of `/proc` for blocked threads.* Exact about queues, but with 96 nodes on a machine we put it at three cores. Not built.
- *Follow the threads that we have heard from*, chosen (`mount::session::ages`). A call has ended when a request that can only be
  its last is answered, when there have been more alike than one call makes, or when `/proc` shows the thread resting or computing.
  A thread that is new to us is as old as the call that it follows, but no older than itself. All this runs only while some request
  takes over 100 ms.

At 26 s every waiting call on that node fails, since the old one may be queued behind any of them.

The age errs on the high side for a loop. At first any four alike counted as one call, and threads that polled a name at 6 to 8 s for
each `stat` got a dozen nodes' calls failed, in a run whose longest call took 18 s. Now a third lookup of one name begins a new call.

## Making calls shorter

| At loads of 100 to 300, one run each | Longest call | Log lines written |
|---|---|---|
| Before | 30.7 s | 9,466 |
| Every request of a node queues as if made when its oldest call began | 30.1 s, with 14,274 errors | 7,678 |
| A head start for the old call alone, and a longer one for a call that keeps a contended lock | 18.0 s, with the false alarms above | 14,788 |

At e05874e, at a load of 390, the longest call took 23.2 s, and 1,951 of 1.1 million failed. Those errors were not traced; the age of a loop is still overstated.

**The first idea was wrong**, twice over. A rename kept `probes` for 11 s while older nodes passed it in the queue for the other
directory. And the busy loops of an old node passed everybody on locks that had been quick: one page fault waited 24.6 s for a lock whose
round was a second.

That fault showed one more cause. It was granted its lock three times, for 5, 13 and 9 ms: the page was taken back before
the thread had run, and it waited all over again. Nothing bounded that. Now a page that took 150 ms to come stays until
its thread has had a processor, for at most 100 ms. This was added with the third row, and not measured apart.

Longer holds were reasoned about and not tried. They lengthen every round, for all callers.

## What is still not counted

A large `read`
or `write` gets a deadline for each piece or few pieces. A path that goes through one directory more than four times looks like a loop.

## Two more waits, found by the same run

`audit run any --seed 2369480204 --nodes 8 --seconds 180`, at cc8efb1.

- A wait for a record lock loses its deadline once the master has queued it. When every master then died, three waited 36.7 s for a lock that had been
  given up. Now such a wait fails when its master has been silent for 25 s.
- A truncate got `EBUSY` on a healthy node, 7.9 s into another node's failure. By reading: it waited only 2.5 s for the faults in its way, so that its requests'
  deadlines would add up to under 30 s, and then went on without notice. With a deadline for the whole call it can wait as long as that allows. My first choice, 15 s,
  was too short: in outages such a wait had lasted 22 s (seed 672601009).

The supervisor had the same flaw (`overlapping`, seed 2117848746, at f6364fd). It held calls for 20 s from the end of the lease, and a page fault that was 11 s old by then
took 31.2 s. It now reads the oldest call's age from the daemon's board. That run also showed a node, fenced for a hang, staying out for 19 s after the hang was over: it waits for its
recalls, and those seem to wait for calls that the supervisor holds. That is now [mended](errors-that-outlasted-their-cause.md).
