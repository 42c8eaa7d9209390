+++
status = "open"
class = "hangs"
issue = "**Calls give `EIO`** if a master dies, or a holder is stuck, while etcd has no quorum. Run three members of etcd."
races = ["dead-master-stays-without-etcd"]
+++

# Calls give `EIO`

## How it shows

Calls give `EIO` if a master dies, or a holder is stuck, while etcd has no quorum. Run three members of etcd.

## The cause

Moving shards and fencing a node both change the view, which etcd holds.

The background is in [Who writes the view, and how it spreads](../who-writes-the-view.md).

## What was tried

A master that alone cannot reach etcd now [asks to be relieved](stuck-holder-without-etcd.md).

For the loss of the quorum, a trial let a master that got no answer from etcd bench a dead one by itself, with a stamp that the others would choose too, and confirm views on its own word.
The script's 24 creates then succeeded, and 200 seeds of `files` passed. But when etcd and the dead master came back while the two others stood still for 2.5 s, the new master changed the stored view first.
That is a fork, so a new era began, and the running nodes were fenced, some of them twice. Without the trial the same steps fenced nobody. It was thrown away, since it trades errors that end for lost work.

A master cannot tell a lost quorum from its own cut link, so etcd may be taking other changes all the while. Any view that is made without it can fork in this way.
Fencing a stuck holder is no different, since a replay [must be anchored](../when-etcd-forgets.md). No fix is left to try, short of keeping the view somewhere else than in etcd.

## The test

[`dead-master-stays-without-etcd`](../../tests/bugs/stuck/dead-master-stays-without-etcd.py) is expected to fail.
