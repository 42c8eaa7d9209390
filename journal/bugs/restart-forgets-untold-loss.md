+++
status = "fixed"
+++

# A second restart forgot a loss that nobody had been told of

## How it showed

A node crashed, lost a write, and was started again. Before anybody had synced, it was stopped and started once more. `fsync` and `syncfs` then returned 0.

## The cause

[The mark](umount-hides-crash.md) and [the list](fsync-hides-crash.md) in `/run/glockworks` were named after the connection, and only a dead mount leads to that. A clean stop leaves none.

## The fix

They are named after the mount point. A daemon writes its own under other names, and puts them in place only once it has inherited the old ones. `umount` removes them when it has reported the loss.

The guess that a second crash forgot the loss too was wrong, unless it came while the mount was being made: 0.1.0 reports it.

## The cost

The new daemon does not read the files of 0.1.0. When it took over a mount that 0.1.0 had left dead, `syncfs` failed, since a missing mark counts as a loss, but the lost file's `fsync` returned 0.
Reading the old list would have been code for one upgrade, so the changelog has a step instead.

## The test

[`restart-forgets-untold-loss`](../../tests/bugs/lost/restart-forgets-untold-loss.py) has a clean stop and a second crash. The first fails on 0.1.0.
