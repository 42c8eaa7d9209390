+++
topic = "speed"
about = "why `bench render` costs more than the outside load, and the cures that were tried and left"
+++

# A frame that is painted all at once

**`bench render` is right, and shows two real gaps. The large one: when neighbouring tiles are painted at the same moment, a tile's stores take 97 ms in place of 4. The small one: a race to make a log in the job's top folder can slow every walk for seconds. Neither is cured.**

Later, [runs of pages](runs-of-pages.md) narrowed the first.

## How it was found

[Our own load was far worse](timing-0-7.md#our-own-load) than the outside one, which does the same steps. So each difference got a switch.
All runs are of guided builds, with 96 nodes on a 32-core machine that did nothing else, each on a new farm. Every answer was right. **Each figure is one run of 3 to 10 s.** Each table has a machine of its own, unless it says otherwise.

The outside load numbers a process's tiles in advance, so a frame's 256 are spread over seconds. Ours hands out the next tile to whoever comes, as a farm's scheduler would. At the peak, a frame is then begun within 128 ms.

| The peak | Typical, ms | p99 | Mean tile | Processor, ms | Lock requests | Calls to hosts |
|---|---|---|---|---|---|---|
| `bench render`, with slow walks | 1,405 | 5,067 | 470 | 15.5 | 131 | 26 |
| Its notes in memory, and no process ends early; no slow walks | 661 | 2,045 | 315 | 14.6 | 124 | 21 |
| **That, and tiles numbered in advance;** slow walks | 74 | 1,372 | 43 | 12.8 | 28 | 12 |
| The outside load, two runs of 20 s | 90, 53 | 474, 313 | 40, 20 | 12.7, 11.9 | 18 | 11 |

In the third row, the p99 was 98 to 132 ms in each of the last five seconds.

**Wrong guesses.** I suspected the workers' notes, which share a disk with the store. A tile's number took 0.5 ms there, and 1.9 in memory.
I then suspected the frame's birth, since all its painters race to make it and give it a size. That is 18 of a tile's 202 ms flat out, and frames that were made beforehand changed nothing clear.

## Where the tile's time goes

These are means at half of the peak, where the cores have room.

| ms | Open | Size | Stores | `msync` | Close | Typical task |
|---|---|---|---|---|---|---|
| Numbered in advance | 2.0 | 0.6 | **4.3** | 4.2 | 0.4 | 36 |
| All at once | 7.7 | 2.0 | **97** | 17 | 3.7 | 175 |

A fault [takes three spans](spans-of-pages.md), and so meets about eight neighbours. [The wait for a neighbour](waiting-for-a-neighbours-tile.md) was built for one. By reading, several waiters get the span shared together, none can make it whole, and all go page by page.
Each later window then asks for up to 32 pages' locks, and each claim takes 16 pages from whoever has them. Which of those costs the time was not traced.

## What was tried

| Design | What a first window does when it is refused |
|---|---|
| Turnstiles (4089253b) | It queues for a lock beside each span, which guards nothing. They are taken in the order of their numbers modulo 3, so that no chain of waits is longer than three |
| A queue (4089253b) | It queues for the spans themselves, whole, in that order. That would flush a neighbour that stays |
| Polling (4089253b) | It tries for the spans alone every 4 to 20 ms, or half as often, for 400 ms |
| No windows (1577b974) | As now, but later windows near a single fault are refused with no request |
| Pages at once (1577b974) | That, and it waits for nobody. In a variant, a window that begins at the next page is still tried |
| No keeping (3a66b86b) | As now, but no holder puts a callback off |

| | Flat out: tasks/s | Lock requests | The peak: typical, p99, ms | Processor, ms |
|---|---|---|---|---|
| As it is | 1,309, with slow walks; 1,468 on the first table's machine | 168 | 661, 2,045 on that machine | 14.6 |
| Turnstiles | 1,450, with slow walks | 95 | 605, 2,363 | 14.5 |
| A queue | 1,505 | 78 | 343, 1,096 | 13.1 |
| Polling | 1,547 | 84 | 477, 1,785, with slow walks | 14.6 |
| Polling half as often | | | 299, 851 | 13.3 |

| | Flat out: tasks/s | Lock requests | The peak: typical, p99, ms | Processor, ms |
|---|---|---|---|---|
| As it is | 1,301 | 185 | 954, 2,955 | 14.9 |
| No windows | 1,303 | 147 | 612, 2,004 | 14.8 |
| Pages at once | 1,384 | 127 | 636, 1,856 | 14.9 |
| Its variant | 1,377 | 124 | 452, 1,283 | 14.5 |

With no keeping, the stores at half of the peak took 53 ms, and the typical task 98. Flat out they still took 149, against 155. On another machine, whose host took 14 and 20%, the gain did not come again: 289 against 308.

Three kinds of claim (6026303f) ran on that machine too. Its host took up to 46% of the cores, so only the counts mean anything. A claim that takes only free pages, one of four pages, and one that waits for all 16 each still made 18 to 23 calls to hosts for a task, against 20 or 21.
So a tile is probably still filled in many small pieces, whatever a claim asks for.

**Why none was kept.** Flat out, a tile took 170 to 210 ms in both tables, whatever the design. Taking turns saves a tenth of the processor time, and may halve the peak's latency, but makes a frame's painters wait for each other.
Going page by page at once cost the outside load, flat out: 1,883 tasks a second against 1,998. The queue gave it 2,339 against 2,057, but the host took 0.3 and 1.8% in those runs. No design ran three times, or had a story in the simulator.

**What to try next.** Tiles share only their edge pages, so no tile should wait for more than two neighbours. The rest of the conflict is the kernel's guess at a window, and our own at a claim.
Trace one tile's faults in a crowd first. Then try a fault that is one call to the host, with its range.

## Slow walks

In 6 of 16 runs, the search for shaders took 13 to 44 ms on average in place of 2 to 7, and the shorter runs had 20 to 45 more kernel requests for each task. It passed after 3 or 4 s.
`bench render` lets its workers make the farm's log, in the folder above all else. With that log made beforehand, as the outside load has it, this happened in none of 23 runs.

**It takes only four nodes to see.** Each walks through the folder 50 times in a round of 1.2 s. These are the requests of all four kernels in each round, on real mounts, and a second run was much the same.

| | Before | Round 1 | 2 | 3 | 7 | Calls to hosts in each later round |
|---|---|---|---|---|---|---|
| One node makes the log | 27 | 160 | 30 | 18 | 6 | 0 |
| Four race to make it | 18 | 450 | 454 | 450 | 450 | 3 |

So losing the folder once costs little. The race turns it [hot](bounce-against-defer.md), as the calls to its host show. The steps are from reading the code:

1. Each racer's lookup finds nothing, so each sends a create.
2. `Names::create` takes the folder's exclusive lock before it looks for the name. The master counts each such handoff as a write, so the first loser is a second writer, though it changes nothing.
3. No kernel may cache a hot folder's names or mode, so each walk asks its daemon.
4. The daemon [knows the name](../crates/fs/src/hot/known.rs) and the folder's outline, and asks nobody. But only the host can end the deferral, after 64 calls with no rival. At 3 calls a round, that would take 25 s.

The last step is why cooling after 1,024 calls, without the usual 2 s (c9141c93), did not help: it counted what walks do not cause.

| Cure | Verdict |
|---|---|
| Look for the name under the shared lock first | Not enough, by reading. The racers have just done that, and queue for the exclusive lock together |
| Queue only until another node gets the lock (`Wait::ToOust`), and then look under the shared one | Written, in 4263ce23, behind `CURE=1`. It was run later, and [is now the fix](bugs/race-to-create-slows-walks.md), with a gap closed. It needs no new message. But a folder with many real writers would turn hot a round later, in the second that sets the job's p99, so it must be timed |
| Let walks that a daemon answers count towards cooling | Not built. It would also serve a folder that had two real writers once, but would still leave 2 s of slow walks |

Both gaps are open bugs, each with a script that counts: [the walks](bugs/race-to-create-slows-walks.md), and [the tiles](bugs/crowded-tiles-fight-for-pages.md).
The tiles too need only four nodes: 64 of them took 191 lock requests in turn, and 5,041 when painted sixteen at once.
