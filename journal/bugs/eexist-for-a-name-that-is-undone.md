+++
status = "open"
class = "wrong-data"
issue = "**A create in a hot directory can give `EEXIST` for a name that its host's failure undoes**."
scripts = ["eexist-for-a-name-that-is-undone"]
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

By reading: `Site::grant` in crates/fs/src/hot/claims/granting.rs returns `judge`'s refusal, which is read from the current view, with no
commit. Only a grant is checked against the durable view. CONTROL=1 lets the lookup come after the move.

## What was tried

Nothing yet.

## The test

[`eexist-for-a-name-that-is-undone`](../../tests/bugs/wrong/eexist-for-a-name-that-is-undone.py) is expected to fail.
