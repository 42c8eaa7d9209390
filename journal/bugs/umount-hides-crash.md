+++
status = "fixed"
+++

# `syncfs` and `umount` succeeded after a crashed node had lost files

## How it showed

A job copied 20 files to a node that was mounted from fstab. The daemon was killed, and another took its place in about 3 s. The job then ran `sync -f` and `umount`.
Both returned 0, and none of the files existed. No call had failed. An independent tester of the operator's tools found it.

## The cause

A node keeps its losses in memory. That outlives [a fencing](umount-hides-lost-changes.md), but not the process, so the new daemon knew of none.

## The fix

Each daemon keeps a mark in `/run/glockworks` that says whether its death could lose anything (`mount/src/session/exposure.rs`). It is set before a change can be answered,
and stays while a change is not durable, a file is open for reading and writing and so may be mapped, or a loss has been reported by no `syncfs`.
It is reviewed each second, and at each `syncfs`.

A node that takes a dead mount's place reads that mark. Unless it says that all was safe, the node starts with a loss of the whole mount, which `syncfs`, and so `umount`,
reports as after a fencing. That holds whoever started the node, and through a second crash.

Failing after every crash would have been simpler, but would have blamed idle and read-only nodes too.

## The test

`umount-hides-crash` in `tests/bugs/lost`, which also shows that a crash with nothing to lose fails nothing.

## The cost

The error can be a false alarm: if the last change became durable within a second of the crash, if a file was open for reading and writing, or if the daemon cannot keep its mark or see its predecessor's.
After it, the `syncfs` of a program outside the daemon's process namespace keeps failing, as after any loss.

Each change costs an entry in a table, and the mark about two system calls a second and two for each `syncfs`. This was not measured. One small file stays in `/run` for each connection number that has been used.
No format or protocol has changed.

## What is left

The mark does not say which files were hit, so `fsync` needs [a list of its own](fsync-hides-crash.md). At first, unmounting the dead mount itself [reported nothing](umount-of-dead-mount-hides-crash.md). A tester measured false alarms up to 1.2 s after the last change had become durable.
