+++
status = "open"
class = "false-errors"
issue = "**After `umount -l` and a new mount, a sync there reports a loss while the old node still has unsynced changes.** Wait for the old node to leave."
scripts = ["detached-node-fails-new-sync"]
+++

# A new mount's sync fails while the detached node is still at work

## How it shows

It is what [a fix](new-mount-raises-false-alarm.md) has left. By reading, one `syncfs` also fails afterwards before Linux 6.18, since the alarm is already due.

## The cause

The new daemon cannot tell a healthy predecessor from one that is hung, and will lose those changes.

## What was tried

Nothing more. The mark could name its incarnation, and the view would then say whether that lives.

## The test

[`detached-node-fails-new-sync`](../../tests/bugs/wrong/detached-node-fails-new-sync.py) is expected to fail.
