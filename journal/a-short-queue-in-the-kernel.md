+++
topic = "running"
+++

# A short queue in the kernel

**The kernel's limit on requests in the background now follows the number that the daemon holds, so that about 500 can be queued in
place of 65,535. During the audit's `hostile-flood`, another user's longest wait fell from over 10 s to under 2 s.**

## The problem

`audit short` failed: a rename waited 11.9 s on the node where a user was flooding, which is as long as the flood lasted. It failed
again in both of two runs on 8 cores. In one a call waited 10.4 s, and in the other the node was fenced for keeping a lock.

A read ahead costs its caller less than it costs the daemon, so two threads keep the kernel's queue at its limit. That queue is first
come, first served, for all users. [We knew](a-hostile-user.md) that every request then waits up to a second, and thought that bearable.
But a rename is several requests, made under the directory's kernel lock, and it queues behind other calls that are as slow. A recall
needs several trips through the queue too.

The first guess was the flood's 1,500 writers, since the slow calls were writes and syncs. One experiment ruled that out: with
`max_background` set to 2,048 by hand, and nothing else changed, the longest wait was 2.0 s.

## Options

- *Read everything at once, and take turns between users in the daemon.* The mount learns from the order of a thread's requests which
  answers it has taken in, so they must not be reordered. And 65,535 waiting reads would keep as many pages locked in a recall's way.
- *A small, fixed limit.* Requests that we hold count against it. A few thousand faults that wait for a lock would leave no room for the
  writeback that frees it, and so would the closes that the supervisor holds during an outage.
- *A limit that follows what we hold*, chosen. It is the number of unanswered background requests, plus 256 to 512. The daemon raises it
  as it reads them, and lowers it once a second. The supervisor and the undertaker set it to 65,535 when they take over. The longest
  wait was 1.6 s.

The flooder now sleeps in the kernel until there is room, and the kernel wakes such sleepers in turn. Writeback and closes do not
queue behind them.

## What is left

- The limit is set through `fusectl`. Where that cannot be mounted, the node [refuses to start](bugs/flood-without-fusectl.md).
- Raising the limit does not itself start a request that was held back, so the daemon [causes a release](bugs/held-writeback-may-wait.md). The supervisor does not.
- Closes are not made to wait for room, and a user with thousands of threads can still queue one request for each.
