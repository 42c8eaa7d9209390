+++
status = "fixed"
+++

# Another node's rename published a file whose write was lost

## How it showed

It is what [the fix for the writer's own machine](rename-publishes-lost-write.md) had left. One node wrote a temporary file, closed it and crashed. Another renamed it over a good one, with no error, against P201.

## The cause

Only the writer's machine knew of [a lone writer's loss](lone-writer-hides-loss.md), and a rename does not read the file's record either.

## The fix

[`close` commits](../closing-commits.md), so a file that was handed on has lost nothing. One that was still open at the crash is published empty, as ext4 and XFS do.

## The tests

[`other-node-publishes-lost-write`](../../tests/bugs/lost/other-node-publishes-lost-write.py) and [`closed-frame-is-lost`](../../tests/bugs/lost/closed-frame-is-lost.py).
[`lone-writer-hides-loss`](../../tests/bugs/lost/lone-writer-hides-loss.py) compares the file that was never closed with local disks.
