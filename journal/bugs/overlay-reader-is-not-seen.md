+++
status = "open"
class = "wrong-data"
issue = "**Under `glockworks up`, a program that reads through an overlay can see old data for good,** in a mapping or by `sendfile`, if its node's three processes are killed together or root aborts the mount. So can one whose file only an io_uring holds. Restart that node's containers and programs."
scripts = ["overlay-reader-is-not-seen"]
+++

# A dead mount's locks move while a program reads it through an overlay

## How it shows

An independent tester of the fix for [a farm with no fence agent](no-fence-agent.md) found it.

Under `glockworks up`, a folder of the volume is an overlay's lower layer, as in a container, and a program maps a file there. The node's three processes are killed together, or root aborts its mount.
Another node's write and `fsync` then succeed, and the mapping still shows the old bytes. That breaks P3 and P6, and the rule in [failures.md](../../docs/failures.md#without-a-fence-agent) that the locks wait until no program has a file mapped or open for reading.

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

## A cure to try

Take only the end of the connection as proof: detach the dead mount, and wait for its abort switch to go. The kernel then counts every user, even a descriptor on its way through a socket. But a working directory would hold the locks too.
A narrower cure is to count as a reader any overlay in some `mountinfo` that may have a layer on the mount, and any ring whose `fdinfo` lists registered files.

## The test

[`overlay-reader-is-not-seen`](../../tests/bugs/lost/overlay-reader-is-not-seen.py) is expected to fail. `CONTROL=1` leaves the overlay out. `FAULT=abort` and `READER=ring` give two other rows.
