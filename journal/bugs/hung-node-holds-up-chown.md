+++
status = "fixed"
+++

# A hung node made a `chown` give `EIO` after it had taken effect

## How it showed

A node's blocking threads hung, while it renewed its lease and held up no lock. A `chown` on another node took effect, waited for 25 s, and gave `EIO`.

## The cause

A new owner is [announced to every node](../late-replies-and-old-modes.md), and only a late demote got a node fenced.

## The fix

A node that has been working on such an announcement for a second gives an empty job to the threads that do its recalls. If that has not run after 5 s, the node gives up its incarnation,
and the `chown` returns. It joins again once the job has run.

A late answer is not enough by itself, since a user's starved program can cause one, and must not get the node fenced.

## The test

[`hung-node-holds-up-chown`](../../tests/bugs/stuck/hung-node-holds-up-chown.py), which stops a daemon's blocking threads with `ptrace`.

## The cost

The hung node loses its unsynced data, as it would have at its next recall.

## A bug in this fix

The node did not wait for that job, but joined again at once, still hung. The audit's `hang-daemon` (`pauses`, seed 166109296) saw it fenced a second time, while another node waited for 15.3 s.
It now stays out as one that was fenced for keeping a lock does, and its programs' calls fail meanwhile. The script checks that too.

## Attempts to break it

The script shows the bug on the code before the fix. By reading, a program can delay the roll call only by blocking over a thousand notifications at once, and those would make the node's recalls late too.
The answer's `stat` could also [queue behind users' calls](blocked-looks-hold-up-chown.md), which has been mended.

Staying out was checked by reading only. The roll call is a job of the pool that the node then waits for, so it stays out while that pool hangs and joins when the pool runs again. Meanwhile its calls fail, and do not hang.
