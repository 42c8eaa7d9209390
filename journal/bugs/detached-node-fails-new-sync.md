+++
status = "fixed"
+++

# A new mount's sync failed while the detached node was still at work

Found while making the fix that is named below.

## How it showed

It is what [a fix](new-mount-raises-false-alarm.md) had left. After `umount -l` and a new mount, a `syncfs` there reported a loss while the old node still had unsynced changes.

## The cause

The new daemon could not tell a healthy predecessor from one that is hung, and will lose those changes.

## The fix

A daemon keeps a *voucher* beside its mark, which names its first incarnation until it knows of any loss. A sync on the next mount first syncs each inode that the old one had listed, which makes that node save them or be fenced.
If none has an unreported loss, the old node then answers a call, and its voucher still stands, nothing was lost.

To ask only whether the old node lives would confirm changes that it could still lose. That was not built.

By reading, the false alarm stays if the old node is of release 0.5.0 or has ever been fenced. Before Linux 6.18 one `syncfs` also fails, since the alarm is already due.

## The cost

The first sync on such a mount waits for the old node, or for its fencing.

## The test

[`detached-node-fails-new-sync`](../../tests/bugs/wrong/detached-node-fails-new-sync.py), unchanged. [`detached-node-hides-loss`](../../tests/bugs/lost/detached-node-hides-loss.py) guards the true alarms, and passes without the fix too.
