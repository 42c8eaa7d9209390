+++
status = "fixed"
+++

# A rename after a fencing published a file whose write was lost

## How it showed

An independent tester of the core found it with [the recorder](../promise-checks.md), in the run of seed 76376622. It breaks P201.

A client made a file, wrote it and closed it. Its rename then waited for 8 s, in which its node was fenced for a slow link and joined again, and succeeded. The write was lost, and no call had failed.
A script then showed it with `glockworks fence`, and with a daemon that is killed and started again. There the rename replaced a synced frame of 12,000 bytes with an empty one. After a pause alone, the frame was whole. Release 0.5.0 has the bug too.

## The cause

A rename commits after its file's earlier writes, but only within one incarnation. The next one knew that the file has lost changes (`durability::losses`), and told only a sync or a `close`.
A job that has closed its file, and counts on the rename's order, makes neither. On one machine that job would have died with its write.

## The fix

The list of those at risk names one more author for each file that is written, its *publisher*. So it is struck off with the commit, and outlives a crash, as the others are and do.
The next rename or link of a file whose publisher is owed a loss gives `EIO`, once, and does not use up a sync's error. A sync of the file, or a truncate to nothing, clears it.

To fail for any loss of the inode would have refused the repeat of a lost rename. To fail until a sync would have refused for good a job that never syncs. Neither was built.

[A rename on another node](other-node-publishes-lost-write.md) was fixed later.

## The cost

After a crash, one rename can fail for a file that was [committed in the last second](crash-raises-false-alarm.md). While any author is owed an error, each rename looks its name up first.

## The test

[`rename-publishes-lost-write`](../../tests/bugs/lost/rename-publishes-lost-write.py), unchanged, and [`rename-after-crash-publishes-loss`](../../tests/bugs/lost/rename-after-crash-publishes-loss.py) for a restart, a link, and the renames that must succeed.
