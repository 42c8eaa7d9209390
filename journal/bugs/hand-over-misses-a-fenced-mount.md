+++
status = "fixed"
+++

# A fenced mount goes on writing a folder that has been handed over

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

A node hangs and is fenced, with a job that has a file open. `hand-over` gives the folder to a gateway. The node wakes, and the job overwrites a workstation's save, with no error.

## The cause

`hand-over` counts members, and a fenced node is none. A mount kept the sides that it had read in its last incarnation, and never judged a write-back.

## The fix

`hand-over` already changes the volume's edition. A mount that joins under a new edition reads the side of each inode that its kernel has, before it serves any call. A side that it cannot read counts as another's.
A writable handle of another side's file is not opened again, and a write-back to such a file is refused and reported as a loss.

To refuse `hand-over` while any node is absent would let one scrapped machine block it, and would rest on that list being whole.

## The cost

Nothing, unless a node has been away through a repair or a hand-over. It then reads each cached inode once.

## The test

[`hand-over-misses-a-fenced-mount`](../../tests/bugs/lost/hand-over-misses-a-fenced-mount.py) shows it on release 0.7.0, for a write and for a mapping, and passes now.

A second model attacked the fix with a second fencing before the node served again, and with a fenced gateway whose folder went to the farm. Neither wrote there.
