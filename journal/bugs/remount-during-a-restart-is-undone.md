+++
status = "fixed"
+++

# A restart undid a remount, and an unmount

## How it showed

A model found it, as a tester of 0.7.0. A node crashed while the store was away. The operator made the dead mount read-only, and the successor mounted it writable. After `umount -f` or `-l`, the volume came back by itself.

## The cause

The dead mount was looked at only before the successor started, which may then wait for any length of time. Only the mount's own flags were read, so a read-only remount through a bind was lost too.

## The fix

The successor itself goes by the dead mount (`mount::succession`). It reads the flags as it is about to mount, with the file system's own `ro`. It stops once that mount has gone.
It learns that it is a restart from its environment, since an earlier release would refuse a new flag. So a mount that 0.7.0's helper made behaves as before until it is mounted again.

The flags are read some system calls before the swap, and Linux cannot do both at once. A remount in between is still undone.

It adds nothing to a task's events.

A second model attacked it with remounts, unmounts and new mounts at four moments of a restart, and found nothing.

## The test

[`remount-during-a-restart-is-undone`](../../tests/bugs/wrong/remount-during-a-restart-is-undone.py), [`unmounted-volume-comes-back`](../../tests/bugs/wrong/unmounted-volume-comes-back.py).
