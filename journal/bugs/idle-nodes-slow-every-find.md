+++
status = "fixed"
+++

# Idle nodes slowed every `find`

## How it showed

A model, as a tester, ran `find` on one small folder after another. Each took 24 ms on 48 idle nodes, against 2 ms on four.

## The cause

`find`, `du` and `rm -r` each make a `statfs`, which [asks every node for its counts](statfs-is-late.md). The next census then paused half a millisecond for each node, both at the caller and at the elder.

## The fix

A node that has changed nothing for a second promises the elder to keep still for 250 ms, and the elder uses its counts for 200 ms from its question. **No transaction changes anything while a promise stands** (`fs::node::stillness`): the node first tells the elder, or else waits for the end of the term.
The pause is now for the questions that a node has really sent or served, apart from those that brought a promise. All of this but the pause needs level 17, and a farm of over 12 nodes.

| Option | Against it |
|---|---|
| Only drop the pause | Each call still costs a question for each node, and `df` in a loop has no bound |
| Answer from counts that are a little old | That was the earlier bug |
| A lock on each node's counts | A node that died after a `df` would stop all writes until it was fenced |

None of those was built.

## The test

[`idle-nodes-slow-every-find`](../../tests/bugs/stuck/idle-nodes-slow-every-find.py) counts the calls. `censuses` in the simulator's scripts does too, and has idle nodes make files while the elder is paused, cut off and killed.

## The cost

An idle node's first change within 250 ms of any `statfs` takes a round trip to the elder, or the rest of that time if the elder is silent. A task has no more events.

## A second model's attack

On 15 real nodes, three ran `statfs` in a loop beside ten that made a file about once a second, while nodes were paused, unmounted and killed. None of 20,000 answers was old.
With the elder paused, a still node's create, recall and stop each waited at most 250 ms, and lost no store. The stories fail without the promise, without the word of stirring, and without the wait for the term's end.

## What is left

Each node that is at work is still asked each time, and so is every node while the caller has deleted files that others may be using. The elder's answer has a few bytes for each node.
