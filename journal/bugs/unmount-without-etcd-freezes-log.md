+++
status = "open"
class = "hangs"
issue = "**A reader's unmount while etcd is away freezes a shared log**."
scripts = ["unmount-without-etcd-freezes-log"]
+++

# A reader's unmount while etcd is away freezes a shared log

## How it shows

An independent tester of the design found it, on release 0.5.0.

Two nodes append to a log, and a third follows it. While etcd has no quorum, the third closes the log and unmounts cleanly. From then on appends
to that log wait 25 s and give `EIO`, and so do reads of it, on every node, until etcd is back.
Right: without etcd's quorum, calls and unmounts go on (P84), and nobody waits for a node that has unmounted (P112).

## The cause

By reading: the node that left is still in the view, and on the host's list of watchers. `Peers::tell` (crates/fs/src/peers/messages.rs) calls it for as long
as it is in the view, and `Hosts::host` (hot/server.rs) holds back every answer that shows the new size. This loop is not one of those in
peers/owners.rs and directories.rs, so a cure there would miss it. With CONTROL=1 the third node closes the log and stays.

## What was tried

Nothing yet.

## The test

[`unmount-without-etcd-freezes-log`](../../tests/bugs/stuck/unmount-without-etcd-freezes-log.py) is expected to fail.
