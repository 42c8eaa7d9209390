+++
status = "fixed"
+++

# A dead mount's locks move while a program reads it through an overlay

## How it shows

An independent tester of the fix for [a farm with no fence agent](no-fence-agent.md) found it.

Under `glockworks up`, a folder of the volume is an overlay's lower layer, as in a container, and a program maps a file there. The node's three processes are killed together, or root aborts its mount.
Another node's write and `fsync` then succeed, and the mapping still shows the old bytes. That breaks P3 and P6, and the rule in [failures.md](../../docs/fencing.md#without-a-fence-agent) that the locks wait until no program has a file mapped or open for reading.

| Reader | Fault | Runs with a stale read |
|---|---|---|
| A mapping through an overlay | Three processes killed | 5 of 5 |
| The same | The mount is aborted | 2 of 2 |
| `sendfile` through an overlay | Three processes killed | 1 of 1 |
| A splice from a file that is registered with an io_uring, and closed | The same | 3 of 3 |
| A mapping or `sendfile`, with no overlay | The same | 0 of 5. The writer waits |
| A mapping through an overlay | Only the daemon is killed | 0 of 1 |

Release 0.5.0 shows it too, since it waits for no reader at all.

## The cause

`may_have_readers` (crates/mount/src/neighbours.rs) compares the device of each descriptor and mapping with the connection's number, and finding none counts as proof.
Through an overlay, `statx` and `/proc/PID/maps` give a device of the overlay's, though the pages are the dead mount's. A file that is registered with a ring has no descriptor. This was run on Linux 7.3 only.

## The fix

[The end of the superblock](../a-machine-in-use-loses-power.md) has since replaced all that follows.

The search became `linux::readers`. For each open or mapped file that may be on a stacked file system, it forces a `stat`. An overlay passes that to its layer, and a dead mount answers `ENOTCONN`.
So a container whose layers are all sound holds nothing up. A ring counts as a reader if it has any file registered but a socket or a pipe, or if it is mapped and has no descriptor.

| Option | Why not |
|---|---|
| Only the end of the connection is proof | It is exact. But the dead mount must stay in place to give errors, and each working directory or other namespace's copy would hold the locks |
| Go by the overlay's layers in `mountinfo` | Those are paths as they were typed, perhaps relative, and a detached overlay is in no table |

Neither was built.

## The cost

After such a death under `up`, an unrelated program can hold the locks until it ends or an operator speaks: one with a ring's registered files, or with an overlay on another dead FUSE mount.
The forced `stat` of a file over a live mount can wait, for as long as any call there.

## The test

[`overlay-reader-is-not-seen`](../../tests/bugs/lost/overlay-reader-is-not-seen.py), unchanged. `CONTROL=1` leaves the overlay out, and `FAULT=abort` gives another row.
[`proof-misses-a-reader`](proof-misses-a-reader.md) has the ring.
