+++
status = "fixed"
+++

# A restart uncovered what mounts inside the volume had hidden

## How it showed

A model found it, as a tester of 0.7.0. A scratch disk and a read-only bind were mounted on folders of the volume. After a crash both were gone, with no word. Scratch files went to the shared volume, and the library could be overwritten.

## The cause

The new mount takes the dead one's place, and that is detached with all that hangs from it.

## The fix

Each such place gets a dead mount, so its paths give `ENOTCONN`, as a bind of the mount point does. The log names it. The operator mounts over it, or unmounts it. Programs wait at the new mount's root until that is done.

| Option | Verdict, by reasoning |
|---|---|
| Move the mounts over | That needs a descriptor for each, and no path leads through a dead mount |
| Keep a copy of each while the node lives | A copy keeps its disk busy after `umount`, and needs a watch on the mount table. An earlier attempt to carry mounts over put nested binds back several times |
| Leave the volume dead | A scratch disk would take its machine out of the farm |
| A dead mount in each place | Only the dead mount's own children matter, so nothing nests or multiplies. **Chosen** |

At first the places were read from the mount table when the successor started, which [missed those in use](walk-after-a-crash-drops-inner-mount.md).

It adds nothing to a task's events.

A second model attacked it with nested and recursive binds over several crashes, which held, and with busy jobs, a deep path and [an outage](outage-drops-mounts-inside-the-volume.md), which did not.

## The test

[`restart-drops-mounts-inside-the-volume`](../../tests/bugs/wrong/restart-drops-mounts-inside-the-volume.py).
