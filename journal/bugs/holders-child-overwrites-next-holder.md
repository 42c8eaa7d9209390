+++
status = "open"
class = "two-holders"
issue = "**A child with no descriptor of a lost lock goes on beside the next holder**, as under `flock -o` or `subprocess.run`."
scripts = ["holders-child-overwrites-next-holder"]
+++

# A child with no descriptor of a lost lock goes on beside the next holder

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A job takes a file lock, and runs its work in a child that has no descriptor of it: `flock -o`, or Python's `subprocess.run` under `lockf` or `flock`. The farm has a fence agent.
The node is fenced, or its daemon crashes. It kills the waiting parent, joins again with proof, and keeps its power. A job on another node takes the lock and syncs its result.
The first job's child lives on, and overwrites that, with no error, while the second still holds the lock. In the control there is no fault, and the second job waits its turn.
Right (P30, P2, P19): the fault ends the work that the lock guarded, as a machine's crash would, or that work gets errors. `docs/semantics.md` admits that the child goes on.

## The cause

By reading: `loss_of` (crates/mount/src/linux/stakes.rs) condemns only processes that have the locked file, and the join counts that as proof.

## What was tried

Nothing yet.

## The test

[`holders-child-overwrites-next-holder`](../../tests/bugs/lost/holders-child-overwrites-next-holder.py) is expected to fail.
