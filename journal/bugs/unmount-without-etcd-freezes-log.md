+++
status = "fixed"
+++

# A reader's unmount while etcd is away freezes a shared log

## How it shows

An independent tester of the design found it, on release 0.5.0.

Two nodes append to a log, and a third follows it. While etcd has no quorum, the third closes the log and unmounts cleanly. From then on appends
to that log wait 25 s and give `EIO`, and so do reads of it, on every node, until etcd is back.
Right: without etcd's quorum, calls and unmounts go on (P84), and nobody waits for a node that has unmounted (P112).

## The cause

The node that left was still in the view, and on the host's list of watchers. `Peers::tell` called it for as long as it was in the view, and the host held back every answer that showed the new size.

## The fix

[Masters pass a clean leave on without etcd](unmount-without-etcd-fails-rmdir.md#the-fix).

## The test

[`unmount-without-etcd-freezes-log`](../../tests/bugs/stuck/unmount-without-etcd-freezes-log.py) shows it on release 0.5.0.
