+++
status = "fixed"
+++

# `locks PATH` shows nothing if the path is on a bind mount of a folder

## How it showed

A model, as a tester of 0.7.0, found it.

`locks PATH` says that nothing is stuck, and exits with 0, if the path is on a bind mount of one of the volume's folders.

A machine binds the volume's folder `shows` to a place of its own, as for artists or a container. Two nodes deadlock on files in `shows/comet`.
`glockworks locks` shows the deadlock, and so does `locks /shows/comet`. Given the same folder on the bind mount, it shows no lock.
A bind at `/shows` itself makes the spelling from the volume's root fail too.

Right: "PATH may be on a mount or start at the volume's root" (docs/watching.md).
Promises: P350, P122. It takes plain use.

## The cause

`mount_points` and `in_volume` (crates/cli/src/inspect/locks.rs) take every mount of the type for the volume's root. They ignore the field of
mountinfo that says which folder is mounted, so the path becomes `/comet`.

## The fix

The path is joined to the folder that its innermost mount shows.

## The cost

Nothing in a task.

## The test

[`locks-misreads-path-on-bind-mount`](../../tests/bugs/answers/locks-misreads-path-on-bind-mount.py).

A second model read the fix and ran its script, and found nothing.
