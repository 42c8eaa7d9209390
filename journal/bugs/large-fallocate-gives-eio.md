+++
status = "open"
class = "false-errors"
issue = "**A `fallocate` of hundreds of gigabytes gives `EIO` after 25 s**. Allocate in pieces."
scripts = ["large-fallocate-gives-eio"]
+++

# A `fallocate` of hundreds of gigabytes gives `EIO` after 25 s

## How it shows

An independent tester of file contents found it, on release 0.5.0.

`fallocate` of a few hundred GiB gives `EIO` on an idle, healthy cluster whose volume of 40 TiB is empty, with the disk 1 ms away.
The log blames the disk or another node. The file keeps a size of 0, and all the space that it had got by then.

Right: it succeeds, as on a local disk. This breaks P19 and P37.

## The cause

By reading: `Data::change_space` (fs/src/calls/data/shape.rs) allocates one group's worth in each step, and takes each group's lock and
header from the master and the disk only when it needs them, one after another. All steps share the call's one deadline of 25 s.

With CONTROL=1 it asks for 20 GiB.

## What was tried

Nothing yet.

## The test

[`large-fallocate-gives-eio`](../../tests/bugs/stuck/large-fallocate-gives-eio.py) is expected to fail.
