+++
status = "fixed"
+++

# A long outage unmounted what was mounted inside the volume

## How it showed

A model found it, as a tester of [the fix for restarts](restart-drops-mounts-inside-the-volume.md). A node was frozen for 45 s while jobs used a scratch disk on a folder of the volume. Afterwards the disk was gone, with no word, and the folder beneath it showed. 0.7.0 does the same.

## The cause

A lookup that checked a name on the way failed with `EIO` at its deadline. The kernel takes that for news that the name has gone, discards the entry, and unmounts all that is beneath it.

## The fix

Such a lookup fails with `ENOMEM`, the one error that leaves an entry on every kernel. The daemon and the supervisor both ask `Machine::sparing_error`, which reads [the node's record](walk-after-a-crash-drops-inner-mount.md) when a lookup is about to fail. It goes by the name alone, so a namesake elsewhere gives `ENOMEM` too.

| Option | Verdict, by reasoning |
|---|---|
| `ENOMEM` for every lookup that fails | Misleads all programs for the sake of a few |
| Read the mount table at each such failure | Built first, in 54235ee5. But [that read can wait](searches-wait-for-mount-table.md) for a starved program, and would stop the event loop or a purge |
| Seal the place afterwards | The disk is still lost, and a walk from a working directory would get there first |

Three cases are not covered, and were not tried. A mount that is only in another mount namespace is not in the node's table. One that is made while the daemon is frozen is not in its record. And before Linux 6.9, the supervisor fails the calls that a frozen daemon had read by their numbers, without their names.

It adds nothing to a task's events.

## The test

[`outage-drops-mounts-inside-the-volume`](../../tests/bugs/wrong/outage-drops-mounts-inside-the-volume.py).
