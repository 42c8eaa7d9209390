# An overloaded machine can collapse

**This bug is open.**

## How it shows

An overloaded machine can collapse if it runs many nodes, and all of their jobs have a niceness of 10 or more. Run one node on each machine.

## The cause

Each daemon finds the same starved threads, and watches them all at real-time priority.

The background is in [A hostile user](a-hostile-user.md).

## What was tried

Loans have since been [limited to threads that hold somebody up](loan-resets-niceness.md), which may have ended it. That has not been measured.

## The test

None has been written yet. It needs 96 nodes that overload a whole machine for minutes.
