+++
topic = "speed"
+++

# Searching only our own callers

**Where over eight nodes share a machine, a daemon searches only the threads that have sent it a request. The thread that helps starved programs
pays for the processor time that it uses by sleeping, and an idle node wakes for none of this.**

## The problem

A daemon searches for queued calls (the census), for starved threads (the reliever) and for pinned pages. Each search read about every thread of the machine, and came more often as calls got slower.
[Rests between searches](bugs/crowded-machine-collapses.md) had not cured that. In a profile of 24 nodes at their peak, the first two took 2.5 of a task's 27.4 ms.
When 18 nodes were offered four times what they could carry, the relievers took 42% of the processors and other helper threads 23%, and the farm fell from 270 tasks/s to 8.

These are the costs for one thread, in microseconds, in a warm loop over 900 sleeping processes.

| | `status` | `wchan` | Listing its process | Its priority |
|---|---|---|---|---|
| Processor time | 21 | 11 | 6 | 0.5 |

So by arithmetic, one census of 5,500 threads by each of 96 daemons takes about 14 s of processor time. One of each daemon's 42 callers takes 0.1 s in all.

## What was built

| Change | What it gains |
|---|---|
| In a crowd, the census and the reliever see only the mount's own callers | A 130th of the looks at full size, by arithmetic. Other mounts' threads can no longer be taken for overdue calls there |
| The reliever reads its own clock, and sleeps off what it has used. All of them together get 1% of a crowded machine, and an eighth of any other | With the first row, it took 0.2 of a task's 50 ms, for 12 nodes and 2,400 processes on four busy cores |
| It reads an ordinary caller's state only when a listing is due, and in a crowd not at all | One `status` for each task, by reading |
| It sleeps until the loop next answers, notifies or starts a job. `/etc/subuid` is read only while it is in use | 11 wakes a second on an idle node, by reading |
| One job looks at all the subjects of a search for pins, and only those that it cannot clear get a job each | There had been 205,875 jobs in 49 searches, for 12 nodes and 2,640 processes. The count afterwards was not taken |
| Ages are followed only if a request is slow, or one has been waiting at six of eight ticks | A healthy node keeps no history and takes no census. Taken out again (it is c773e108): a call of `long-queue-outlasts-deadline` then took over 30 s |

The machine was compiling throughout, and the same build varied by half from one run to the next. So no time for a whole task is compared here.

## Options that were not kept

- *One search for all daemons, shared through a file.* A trial of that, with the third row above, took the searches from 9.0% of a profile to 3.0%. But a paused daemon then holds the others up, and each still mistakes the others' callers for its own.
- *Longer rests alone.* At half a percent of the machine, a census would come once a minute, which is no use for a deadline of 25 s.
- *One measured budget for every search.* It is always spent in full. It is also paid afterwards, so all daemons would make their first search in the same moment.
- *Calling a machine crowded when it has more nodes than processors,* as before. Threads grow with processors, so the share that searches take depends on the nodes alone.

My wrong guess was that the census and the reliever were the whole of it. A count of jobs by their origin then showed the search for pins, which had been hidden among the other helper threads.

## The cost

All by reading. On a crowded machine, a thread that has never sent a request is in no census, so [it can be overtaken](bugs/new-program-is-overtaken.md) for over 30 s.
If it is starved and holds a page, it is found only when somebody has been held up for a second, only if its own priority is low, and at most once in a quarter to half a second for each node.
The reliever never sleeps for over 2 s, since its node would be fenced, so one very long round is not paid for in full.
The search for pins still covers the whole machine, since a thread that it missed could lose a store.

## The audit's seed

`audit run any --seed 817691798 --nodes 12 --seconds 150` ran once on four cores, which is as crowded as [the case that stays jammed](bugs/crowded-farm-stays-jammed.md). It is told there.
