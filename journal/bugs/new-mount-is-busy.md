+++
status = "fixed"
+++

# A volume that had just been mounted was too busy to unmount

A plain `umount` within a moment of the mount gave `EBUSY`. The helper hid it, since it tries for a second. It failed `snapshot-has-times-from-its-future` once, in a whole run on a crowded machine.

The daemon fits [its latch](loss-during-remount-is-hidden.md) on a thread, once the mount serves, and had the mount point open meanwhile. It now goes through a mount of its own, which is in no unmount's way.

[`new-mount-is-busy`](../../tests/bugs/answers/new-mount-is-busy.py) showed it in four runs of four, on a crowded machine, and then in none of ten.
