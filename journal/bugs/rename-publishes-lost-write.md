+++
status = "open"
class = "lost-data"
grave = true
issue = "**A rename can put an empty or partial file in place of a good one, with no error,** if its node is fenced or its daemon restarts between the file's last unsynced write and the rename. Call `fsync` before the rename."
races = ["rename-publishes-lost-write"]
+++

# A rename after a fencing publishes a file whose write was lost

## How it shows

An independent tester of the core found it with [the recorder](../promise-checks.md), in the run of seed 76376622. It breaks P201.

A client made a file, wrote it and closed it. Its rename then waited for 8 s, in which its node was fenced for a slow link and joined again, and succeeded. The write was lost, and no call had failed.
A script then showed it with `glockworks fence`, and with a daemon that is killed and started again. There the rename replaced a synced frame of 12,000 bytes with an empty one. After a pause alone, the frame was whole. Release 0.5.0 has the bug too.

## The cause

A rename commits after its file's earlier writes, but only within one incarnation. The next one knows that the file has lost changes (`durability::losses`), and tells only a sync or a `close`.
A job that has closed its file, and counts on the rename's order, makes neither. On one machine that job would have died with its write.

## What is left to try

Nothing has been tried. A rename, and perhaps a link, could give `EIO` once for a file with a loss that nobody has been told of. A rename by another node would need the loss to be recorded in the inode.

## The test

[`rename-publishes-lost-write`](../../tests/bugs/lost/rename-publishes-lost-write.py) is expected to fail. It is listed as a race, since a commit may save the write on a slow machine.
