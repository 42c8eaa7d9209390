+++
status = "fixed"
+++

# A user's first call on a new mount gave `EACCES`

It took a call within a moment of the mount's announcement, by anybody but root. [Mounting snapshots on demand](../snapshots-for-artists.md) makes that the usual case, and its first tests met it every time. A job that is ordered after a node's mount could meet it too.

The kernel begins with a root that has no permissions, and asks for the real ones at the first call. Meanwhile the daemon was fitting [its latch](loss-during-remount-is-hidden.md), which makes the kernel disregard every open question about the root. So the user was judged by the empty mode.

The daemon now announces the mount once the latch is fitted. A program that does not wait for `mount`, or for the unit, can still be refused in that moment.

[`new-mount-refuses-first-user`](../../tests/bugs/answers/new-mount-refuses-first-user.py) showed it in the first turn of four runs of four.
