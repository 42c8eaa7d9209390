+++
topic = "proof"
+++

# Checking spans and zones

## The problem

Each lock of a [span](spans-of-pages.md) or [zone](keeping-a-large-files-pages.md) is a [checked](checking-the-lock-machines.md) glock. But the rules that join several had met only the simulator's random orders.

## The options

| | |
|---|---|
| A model written beside the code | It would check a description |
| Rewriting the rules as a pure state machine | Each of a dozen `await`s would become a state, in code that reads well as it is |
| **Running the real `async` code over a trait** | `fs::coherence::glocks` has six methods. The search puts real clients and a real master behind them |

A future can be neither copied nor hashed. So each branch is replayed from the start, and a task's state stands for all that it has asked and been told. That is about 23,000 states a second.

## What it covers

| Search | States |
|---|---|
| Every pair of nine programs, on two nodes: windows, faults, reads, writes, closes and evictions | 13,468 |
| Each of them beside a split, on either node or a third | 218,025 |
| Four keepers of zones, each beside three writers, and beside two deferred ones at once | 61,655 |

It found no page in use on two nodes, no stale page and no endless wait. Three planted bugs stay as tests: a span that is shared without a split, a call that takes a span twice, and zones that are cleared only once.

Spans have two pages and zones one. Nothing fails or is cancelled, and the master hears each node at once. The upper cache, and the lines of `hot::demote` that call the zones, are modelled.

## Two mistakes

The first search called everything stuck. `join_all` polls only what has been woken once its iterator has no known length, and the search woke nothing. The real code was paying for that machinery at each fill, and now collects first.
The planted bug in zones went unseen at first, because it spared the demote to the shared mode, which alone was enough.
