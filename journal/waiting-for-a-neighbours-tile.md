+++
topic = "speed"
about = "the holder of a span decides how long its neighbour waits"
+++

# Waiting for a neighbour's tile

**A node keeps the whole spans of a program's first window until the close, or for 200 ms. A neighbour queues for the span, shared, and then tries to make it whole. Nobody polls, and no message is new.**

## The problem

A fault locks about 93 pages for a tile of 17, so it meets any of eight neighbours that is at work. It [tried three more times](spans-of-pages.md#when-neighbours-collide), each after eight of its round trips to the master, and then split the span.
That pause measures the wrong thing. In a trace of a job's first 1.5 s on 96 nodes, the six slowest kernel requests were all such faults, of 405 to 483 ms: scouts had made the masters slow. When the masters are quick, the three pauses end before the neighbour's commit.

## The options

| Option | Verdict |
|---|---|
| The host grants ranges with `Prepare` | It saves one trip in five, and by [imitation](one-call-for-a-fault.md#ranges-at-the-host) 2 to 6% of a task. But the kernel's window is 32 pages either way, so by counting exact ranges meet six neighbours in place of eight. It needs a second lock protocol, with its own recovery. Not built |
| Queue for the whole span | A callback cannot be taken back, so a neighbour that stays would be flushed |
| A master answers a try when the holder leaves | A new kind of wait, and the asker would still have to guess when to give up. Not built |
| Queue for it shared. The holder puts the callback off for four times as long as its fault took | Tried, and worse than polling: see below |
| **The same, for a fixed time** | Built, from the glock's `keep`, which exists |

**My wrong guess** was that a tile lasts a few times as long as its fault. Where the cores are full, most of it is the program's own waits for one, 20 to 30 ms each, and a fault can still be quick. So four in ten waits ended in a split.
In that version a waiter also let go of its holders before it gave its other spans back, and a callback then had them split for nothing.

## What it gave

These are the first 1.5 s of single runs on 96 nodes, in traced `quick` builds, on a machine that others were using. The last also has [the quicker way to hot](the-first-second-of-a-frame.md), and had the quietest machine, so trust only the counts.

| | Polling | Four times the fault | 200 ms |
|---|---|---|---|
| Offered tasks a second | 1,100 | 900 | 900 |
| Exclusive requests for single pages, for each task | 3.0 | 8.7 | 1.8 |
| Requests for spans | 4.2 | 4.4 | 3.5 |
| The slowest read from the kernel, ms | 483 | 405 | 141 |

## The cost

- Another node that needs a page within 200 ms of a program's first fault nearby waits for the rest of that time, unless the program closes the file. That is once: a node that has had to fault on one page keeps nothing more until a close.
- A window waits 400 ms for a span at most, since its holder may be dead and the page itself may lie in another.
- Two nodes that wait for one span get it together, shared, and both lock pages.
- A window that only borders on a long stayer's span now has it split. Its holder keeps its pages.

The stories are in [`tiles`](../crates/sim/tests/scripts/tiles.rs), and the exhaustive check of spans covers the wait.
