+++
topic = "speed"
+++

# Looks from the event loop

**The event loop reads a caller's files in `/proc` itself, through descriptors that it keeps. A helper thread does so only if the caller is not yet seen to sleep.**

## The problem

A render task made about ten looks at its caller's system call, besides the watches for receipts. Each was a job: a wake of a helper thread, an open, two reads, a close, and a wake of the loop.
A wake costs about 65 µs on a full machine. The look itself costs this many, in a warm loop:

| | `wchan` | `syscall` | `schedstat` | `stack` | `status` |
|---|---|---|---|---|---|
| Opened each time | 11 | 8 | 8 | 12 | 21 |
| Kept open | 3.4 | 2.8 | 1.4 | 5.9 | 14 |

## What makes it safe

No program can block `wchan`, `status` or `schedstat`. A read of `syscall` or `stack` waits for an `exec`, and one of `syscall` also for a thread that has lost its processor on the way to sleep.
A trial that read `syscall` on the loop with no guard once stood still for 2 s.

So the loop reads `wchan` first. That names the wait for our answer only when the thread has left the run queue. An `exec` by another thread of its process waits for it to end before taking the lock.
By reading, one race is left: a signal can wake the thread between the two reads, and it can lose its processor just as it goes back to sleep. The loop then waits until it runs, or until the reliever lends it a processor, after about half a second.

A watch used to fall back on `stat` where there was no `schedstat`. That file can block, so such a kernel is now refused.

## What it gains

With 12 nodes at 150 tasks/s, one run each, helper threads were switched to 13.4 times for each task, against 22.1. Of 15,700 looks, 3,300 still took a job.
A pool now gives each job to the thread that had the last one, which was not measured by itself. The machine was too busy to compare times.

## A story that changed

`no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` began its outage 50 ms after its punch. The change dealt its seeds other delays, and in 1 of 40 the punch's own commit had not ended by then, so the punch rightly failed.
The story now counts from the punch's answer.
