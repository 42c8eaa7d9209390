+++
status = "fixed"
+++

# A restart uncovered the mount point

## How it showed

Each time that a crashed node was started again, about four fsynced frames landed on the machine's own disk, where the new mount then hid them.
If the restart came quickly and the cache was large, a mapping also showed old data for good.

## The cause

The new daemon forced the dead mount off, and only then made its own. In between, the bare folder showed. Forcing also aborts the connection, after
which the old supervisor could drop no more pages. `glockworks up` did the same to a node whose supervisor needed more than a second.

## The fix

The new mount is attached beneath the dead one, which is then detached and not aborted (`attach` in `mount/src/kernel/mount_table.rs`). Both steps
propagate, so a namespace that shares the mount point sees the same. Kernels before 6.5 cannot attach beneath, and neither can some containers. There the new mount goes on top, and a node that stops
cleanly removes the dead ones under it. The mount table is no longer trusted to list the topmost mount last.

## The test

`bare-mount-point` and `restart-cuts-purge-short` in `tests/bugs/lost`. `bare-mount-point-elsewhere` watches from a namespace that the mount propagates to, with and
without the kernel's help.

## The cost

By reading: before Linux 6.5, each crash leaves a dead mount in the table, with the names that the kernel had cached for it, until the node stops.

## Attempts to break it

Three crashes in a row of a node from fstab left one mount in the table, which then unmounted cleanly. Unmounting just after a crash left none. No kernel before 6.5 was tried.
