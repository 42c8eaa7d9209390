+++
status = "fixed"
+++

# A child with no descriptor of a lost lock goes on beside the next holder

## How it showed

An independent tester of suspected losses found it, on release 0.5.0.

A job takes a file lock, and runs its work in a child that has no descriptor of it: `flock -o`, or Python's `subprocess.run` under `lockf` or `flock`. The farm has a fence agent.
The node is fenced, or its daemon crashes. It kills the waiting parent, joins again with proof, and keeps its power. A job on another node takes the lock and syncs its result.
The first job's child lives on, and overwrites that, with no error, while the second still holds the lock. In the control there is no fault, and the second job waits its turn.
Right (P30, P2, P19): the fault ends the work that the lock guarded, as a machine's crash would, or that work gets errors. `docs/semantics.md` admits that the child goes on.

## The cause

In release 0.5.0: `loss_of` (crates/machine/src/linux/stakes.rs) condemns only processes that have the locked file, and the join counts that as proof.

## The fix

[What a holder has started since the lock was taken](../finding-holders-exactly.md#descendants) dies with it.

## The cost

A child that has nothing to do with the lock dies too, whatever its user. [A job that detaches itself wholly](detached-job-outlives-lock.md) still goes on.

Still open: [a lost lock kills processes that never worked under it](lost-lock-kills-bystanders.md).

## The test

[`holders-child-overwrites-next-holder`](../../tests/bugs/lost/holders-child-overwrites-next-holder.py) fails without the fix. In [`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py), four cases that had to go on must now die: `records_child`, `child_that_closed`, `child_that_reopened` and `closed_command`. It has new cases for a child that is older than the lock, and for a launcher's other jobs, which go on.
