+++
topic = "speed"
about = "three cures that lost, and what is left"
+++

# Tiles in a backlog

**Flat out, 4,000 processes should get at least 0.9 of what 384 do. That has not been shown. Neither a queue for tiles nor more patience with neighbours helped the whole job, so both were taken out.**

## The problem

With [the loop of syncs](syncing-a-tile.md) gone, a task still costs more when more are in flight. Neighbours meet more often, [split their spans](spans-of-pages.md#when-neighbours-collide), and go page by page.

All figures here are single runs of `quick` builds, on four cores of a very crowded machine. So trust the counts, and compare rates only between clusters that ran at once. Every answer was right.
Work on tasks that had not ended is counted too, which overstates the rows with many processes.

| The whole job, flat out | Processes | Lock requests | Calls | Kernel requests | Processor, ms |
|---|---|---|---|---|---|
| With loans, 12 nodes, 12 s | 48 | 25 | 22 | 76 | 17.7 |
| | 500 | 64 | 38 | 113 | 30.6 |
| With [one call for a fault](one-call-for-a-fault.md), 8 nodes, 10 s | 32 | 31 | 14 | 76 | 16.7 |
| The same, 20 s | 340 | 34 | 17 | 83 | 19.6 |

A small farm is a poor model. On 8 nodes, up to 32 processes of one node share a frame, and each `mmap` drops the others' pages. On 96 nodes fewer than three do.

## A queue before the locks

In eb23cd34 a node lets only one or two tiles be in flight, from the open or from the first fault. A turn ends at the close, or after 500 ms. These are for 340 processes on 8 nodes.

| Tasks or tiles a second | No queue | One, from the open | Two, from the open | One, from the fault |
|---|---|---|---|---|
| The tile's step, each cluster alone | 427 | 811 | | |
| The same, three clusters at once | 196 | 40 | 59 | |
| The same, four at once | 67 | 17 | | 7 |
| The whole job, two at once | 115 | 62 | | |

The first row looked like the cure. But in it the nodes had drifted into frames of their own, to judge by the creates for each tile, which rose eightfold.
When they do meet, a tile that pauses for its neighbour keeps its turn, and all of its node waits. At 17 a second every turn had run out.
By reasoning, the queue also keeps neighbours in step, since each node serves them in the order in which they came.

## Waiting for as long as the spans change hands

In f0292ae1 a fault waits for both of its windows, asks again only for the span that was refused, and gives up only when one holder has kept that through six pauses of 32 round trips.
Each pair ran at once, flat out, on 16 nodes.

| Before, and with it | Lock requests | Processor, ms | A second |
|---|---|---|---|
| The tile's step, 48 processes | 19, 6 | 5.9, 5.1 | 308, 335 |
| Again | 24, 11 | 8.1, 7.7 | 221, 199 |
| Again | 26, 8 | 7.6, 6.8 | 248, 228 |
| The whole job, 200 processes | 67, 66 | 38.7, 37.4 | 43, 45 |

With three pauses of 16 round trips it changed nothing. So the splits can be avoided, but only by waiting eight times as long as now, or more. That would fall on the peak's p99, and on programs that compute with the frame mapped. Neither was timed.

## What is left to try

- **Be told when the span is free.** A master that answered a try when the holder left, without calling it back, would end both the polling and the guess at a pause.
- **Split a span once,** at the edge between its two users, and **take less** than 64 pages. Neither was built.
- In a backlog a task read 98 files of `/proc`, against 25. Probably frames then stay open for over a second, which brings the search for waiters back. That was not traced.
