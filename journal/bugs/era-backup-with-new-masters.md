+++
status = "fixed"
+++

# Running nodes never found a master again after the masters and etcd were rebuilt from a backup of an earlier era

## How it showed

An independent tester of [a fix](etcd-backup-of-earlier-era.md) found it, and that fix had caused it. The masters and etcd were killed, and started again with etcd from a backup of an earlier era.
The nodes ran throughout. Every call still gave `EIO` after 75 s, beside three healthy masters.

## The cause

A node that no master answers reads etcd. The fix made it pass over a view that its own had outlived, and wait for a master to write the newer one back. No master had that view any more.

## The fix

That rule is gone. Such a node gives its view up and joins again, as it does for any other era. Masters that are running still write their view back.

## The test

[`era-backup-with-new-masters`](../../tests/bugs/stuck/era-backup-with-new-masters.py) failed without the fix.

## The cost

A node that is in touch with no master, and reads etcd in the second before the masters have written their view back, is fenced. None in speed, format or protocol.
