+++
status = "fixed"
+++

# A create in a hot directory can give `EEXIST` for a name that its host's failure undoes

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

A create in a hot directory gives `EEXIST` for a name that its host has not committed, and that the host's failure then undoes.

The host is cut off from the disk, and moves a frame into the directory. Another node's `O_EXCL` create of that name, whose lookup came
just before, gives `EEXIST`, so its program skips the frame. The host is then fenced, and the name has never been there.
Right: what another node has seen is never undone (P42), and `O_EXCL` has a winner (P23). So the create waits, and then succeeds.
Two pauses of a fifth of a second put the move between the lookup and the create.

## The cause

A list named the kinds of work whose answers wait for a commit, and claims were not on it. A grant checked itself against the durable view, but a refusal did not.

## The fix

[Every answer waits for the commit that it read from](../what-a-hosts-answer-waits-for.md), unless it opts out by name. A refused claim, and any error that was read from uncommitted changes, now costs a commit.

## The test

[`eexist-for-a-name-that-is-undone`](../../tests/bugs/wrong/eexist-for-a-name-that-is-undone.py) shows it on release 0.5.0.
