+++
status = "open"
class = "hangs"
issue = "**One node's jobs can keep a folder's `flock` for good**. Lock a file instead."
scripts = ["one-node-keeps-a-folders-flock"]
+++

# One node's jobs can keep a folder's `flock` for good

## How it shows

A model, as a tester of 0.7.0, found it.

Jobs on four nodes take turns under `flock FOLDER`, two jobs on each. One node's jobs get every turn. The others never get one.

Each job takes the lock, works for 0.1 s, closes the folder and rests for 0.05 s. In 35 s the lock is let go about 350 times,
and jobs on other nodes wait through all of it. Only by luck does the lock move before the first node runs out of work.

Right: each node gets a share, as with the same jobs on a local folder, or on a file of the volume (the control).
It breaks P455 ("A call that waits gets it at most 250 ms late") and P8, and is the brief's lock that stops handing off.
It takes plain use: no fault, and two jobs on one node.

## The cause

`OpenFiles::offer_turn` in mount/src/handles/turns.rs gives the turn up only if the guard can have the
lock at that very moment, without waiting. The kernel hands the lock from one local job straight to the next, so it hardly ever can.
Nothing remembers the refused request, so that node's later opens go on as if nobody else were waiting.

## What was tried

Nothing yet.

## The test

[`one-node-keeps-a-folders-flock`](../../tests/bugs/stuck/one-node-keeps-a-folders-flock.py) is expected to fail.
