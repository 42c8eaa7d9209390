+++
topic = "speed"
about = "who gets a page when neighbouring tiles are painted at once"
+++

# Runs of pages

**A page belongs to the nearest fault at or before it. With that rule, a tile in a crowd takes a fifth of the lock requests and under half of the calls to its host, and the outside load got no slower.
But `bench render` still overloads one machine at the peak. The rival design, ranges that the host grants, was not built.**

## The problem

[Six cures](a-frame-painted-at-once.md) had gained little, and nobody had traced a tile. A model did that with 09dc35b5, on 16 nodes with one painter each. A tile has 17 pages. In turn it cost 3 lock requests, 2.5 READs and one write-back.

| For each crowded tile | READs | Lock requests | Trips to a master |
|---|---|---|---|
| The kernel's window around a fault, refused 7 times in 10 | 1.6 | 49 | 5.2 |
| Its readahead, refused 8 times in 10 | 1.5 | 32 | 1.9 |
| Single pages, and their claims | 14.1 | 43 | 5.4 |
| Splits, and `msync` | | 5 | 1.0 |

So guesses fought. A refused window kept the free pages that it had got, in others' way. Claims took pages that were in use, and the kernel wrote those back one by one.

Linux leaves little choice. A READ does not say which page faulted, and cannot be answered in part. Only a refusal makes the kernel name the page. A READ of one page may be a fault, and so cannot be refused.

## The rules

They only choose which locks to ask for and to give back (`hot::fills`, `hot::runs`). No message has changed.

1. After a refused window, a node queues for the faulting page. It then tries for a *run* of those that follow, up to the first that is taken, and nudges nobody.
2. A node that is called back inside a run gives up the rest of that run too. For a run's first page it gives only that.
3. At the end of a run that was cut, a fault takes one page.
4. A long window asks only for whole spans. While most of a node's guesses meet a neighbour, it refuses windows with no request.
5. Runs shrink slowly to the length of the last ones, and grow at once. Faults that go backwards claim backwards.
6. The daemon drops the refused, empty pages within a run, so that the kernel's next window fits it (`pages::refused`).

## Options

These are counts for one tile among 16 nodes, from one or two runs of the trials. Each row has rules 1 to 3, but for the first and the last.

| How a run reaches the kernel | Requests | Trips | Calls | READs | Write-backs | Wakes | Verdict |
|---|---|---|---|---|---|---|---|
| As in 0.7.0 | 121 | 12.8 | 10.7 | 17 | 7.1 | 133 | |
| Page by page (0e50bed6) | 37 | 3.7 | 6.4 | 20 | 1.5 | 98 | The rule's own gain |
| **Refused pages are dropped** (2e7321a1) | 37 | 3.7 | 6.5 | 7.5 | 1.6 | 80 | Kept |
| The daemon has the kernel read it (c2c45516) | 36 | 3.2 | 5.5 | 4.2 | 1.4 | 70 | It opens the file, and [watchers would hear](bugs/daemon-opens-mapped-file.md) |
| The daemon pushes it (not in the history) | 37 | | 5.9 | 4.2 | 1.5 | 61 | It can overwrite another thread's store. One run of two had `EIO` |
| Runs are handed out better, without the rule | 99 | | | | | 123 | Not enough |

Runs of 16 pages saved 8 requests, but cost a trip. A new message that stops at the first refusal (in 0e50bed6) gained nothing clear.

**A wrong guess.** The trial took a node for crowded after one meeting. On 96 nodes it cut the p99 of `bench render` from 6.5 to 7.3 s down to 1.2 to 2.1 s. But it raised the outside load's from 233 to 502 ms up to 695 to 935.
That load's neighbours meet only now and then, and a run costs ten times the requests of a window that meets nobody. So 5b052f19 counts a node as crowded only while most of its guesses meet one.

### Ranges that the host grants

This was not built, for lack of time, so nothing here shows that runs are better. A fault would be one call, which names a range and is answered with the part that is granted, and with its layout. It would need:

- a table of ranges in the host, with its own callbacks, queues and fairness;
- a way to rebuild that table after the host's crash, and to hold a dead node's ranges until it is fenced and replayed, which the masters now do for pages;
- reads, writes, punches and syncs to take the same ranges, and both kinds of lock to work side by side below level 17.

It would save most of a crowded tile's 33 requests, and three of its four trips. It would still have to guess where a tile ends, so rules 2, 3 and 6 would stay. And it puts all of a frame's faults on one node.

## A page stays until its thread has run

A starved thread could lose its page before it had used it, and fault again, so load made more work. Only pages that had taken 150 ms to come were safe from that.
Since d17d4d78, so is a writable page that was asked for alone, and any that the same thread has just had. That costs a read of `/proc` at such a fill, and another if the page is recalled. A rival waits for the thread's next turn, within the old bound.
It was not timed by itself. It did not end [the jam on a slow link](bugs/slow-link-to-store-jams-farm.md).

## Figures

3a9bede9 and da238efb ran in turn, three times each, on 32 AMD cores. Both were release builds whose guide was not renewed. Every answer was right, and no call failed. In the old build's first round, the loads never began 4,505 and 1,255 of their tasks.

| 96 nodes, at the peak | Before | With runs |
|---|---|---|
| The outside load: median, ms | 2,138, 738, 262 | 233, 189, 108 |
| Its p99, ms | 9,655, 3,140, 991 | 1,052, 855, 655 |
| Its processor time, ms a task | 18.9, 14.5, 13.8 | 13.4, 13.7, 13.1 |
| `bench render`: tasks a second | 1,267, 1,400, 1,462 | 1,602, 1,471, 1,733 |
| Its median, ms | 5,964, 3,857, 3,139 | 2,063, 3,183, 1,237 |
| Its p99, ms | 17,465, 13,959, 12,138 | 9,546, 12,306, 5,830 |
| The cores waited for their host, s in each round | 94, 55, 29 | 40, 49, 10 |

**These times are weak evidence.** The machine was too slow for the peak, and its host took less and less of it. The old build's last run is as good as the new one's first for the outside load, and as its second for `bench render`.
So they show no cost to the outside load, but hardly prove a gain for it. The p99 of `bench render` is 9 to 14 times that load's, where the aim was 1.5. Cores stand in the way: it never reached the 2,000 tasks a second that it was offered, so its queue grew throughout.

The same runs had [`scripts/tile-shapes`](../scripts/tile-shapes), on 16 nodes. These are medians for one tile, before and with runs.

| | Lock requests | Calls to the host | ms |
|---|---|---|---|
| 64 KiB, at once | 151 → 33 | 18.8 → 7.5 | 23 → 16 |
| Backwards, at once | 55 → 45 | 22.3 → 14.9 | 26 → 24 |
| Four short rows, at once | 206 → 39 | 36.1 → 25.4 | 38 → 28 |
| 1 MiB, at once | **170 → 196** | 47.8 → 34.1 | 194 → 138 |
| 64 KiB, in turn | 4 → 3 | 5.1 → 5.1 | 4.6 → 5.3 |
| Backwards, in turn | 3 → 3 | 5.3 → 5.1 | 3.8 → 4.7 |
| Four short rows, in turn | 19 → 21 | 10.9 → 11.4 | 5.1 → 6.4 |
| 1 MiB, in turn | **48 → 74** | 22.2 → 24.8 | 22 → 21 |

Large tiles take more requests. Small ones in turn may be up to a millisecond slower, though the ranges overlap. Neither was traced.

## What is left

- Linux drops all of a file's pages at each `mmap`, and writes the dirty ones back singly. With 16 painters on 4 nodes, that is 2.3 of a tile's 5.1 write-backs. A trial that avoided it made `write` fail.
- A window that the kernel has cut down to one page looks like a fault, and can cut a neighbour's run. That costs only time.
- [A crowded tile still takes ten times the requests of a lone one](bugs/crowded-tiles-fight-for-pages.md).

Four runs of `task-counts-rise` in 16 gave no verdict on a starved machine. [The test went by the clock](counting-a-tasks-events.md#windows-of-tasks).

## The attack

A second model attacked these rules, and found no wrong byte. Its painters, two on each of 6 or 14 nodes, stored neighbouring tiles forwards, backwards and at random, and checked each tile before and at the end.
Beside them were writes, punches, truncates, direct reads into the mapping, a quota that came and went, stopped painters, killed nodes, and nodes of 0.7.0. It also ran `audit` and the outside check once each, with crashes.
Direct reads into a crowded frame still meet [their `EIO`](bugs/overwritten-late-store-gives-eio.md): for 9% of tiles, and 14% before the round's last changes, in one run each. It tried no kernel but Linux 6.18.
