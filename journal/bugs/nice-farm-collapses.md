+++
status = "open"
class = "hangs"
issue = "**An overloaded machine can collapse** if it runs many nodes, and all of their jobs have a niceness of 10 or more. Run one node on each machine."
races = ["nice-farm-collapses"]
+++

# An overloaded machine can collapse

## How it shows

An overloaded machine can collapse if it runs many nodes, and all of their jobs have a niceness of 10 or more. Run one node on each machine.

## The cause

Each daemon finds the same starved threads, and watches them all at real-time priority.

The background is in [A hostile user](../a-hostile-user.md).

## What was tried

Loans have since been [limited to threads that hold somebody up](loan-resets-niceness.md), which has not ended it. On four cores, 16 nodes and 400 processes did as much at a niceness
of 10 or 19 as at 0. With 32 nodes and 800 processes, a render that took 12 s had not ended after 35 s at a niceness of 10.

With 20 nodes on two cores, the threads that give loans took 35 of the 50 s that the cores had during the nice render, and the render itself took 3 s.
A build in which they go into real time only for the loans themselves brought that to 16 s, but the daemons' other threads took most of the rest. The render had still not ended after 35 s in either of two runs, so it was not kept.
Each lender now [keeps to its own callers and to a budget](../searching-only-our-own-callers.md). The script then passed, but it has been run only once.

## The test

[`nice-farm-collapses`](../../tests/bugs/stuck/nice-farm-collapses.py) is expected to fail, though it may pass by chance. It puts 20 nodes and 500 processes on two cores.
