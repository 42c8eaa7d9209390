+++
status = "fixed"
+++

# A snapshot that is remounted `rw` takes writes, and loses them

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

`mount -o remount,rw` makes a mounted snapshot writable. Writes, `fsync` and `umount` then all succeed, and the data is gone.

That remount is what an operator tries on "Read-only file system", and deployment.md says that it works as on any file system.
Right: the remount or the writes fail with EROFS, as on a read-only device. A snapshot mounts read-only (P231) and never changes (P170), and what `fsync` confirms lasts (P2).

## The cause

`serve` (crates/cli/src/snapshot/mount.rs) runs an ordinary node on a `Scratch` disk, whose writes stay in memory. Only the kernel's flag keeps it read-only.
With CONTROL=1 there is no remount.

## The fix

A snapshot's node answers every change, and every open for writing, with `EROFS`, whatever the mount's flags say.

## The cost

None. The remount itself still succeeds.

## The test

[`remounted-snapshot-loses-writes`](../../tests/bugs/lost/remounted-snapshot-loses-writes.py) showed it on release 0.5.0, and passes now.
