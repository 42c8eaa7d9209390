+++
status = "open"
class = "wrong-data"
issue = "**After `msync`, inotify reports an open, a read and a close that no program made**. Watch only `IN_CLOSE_WRITE`."
scripts = ["mapping-gives-false-close-event"]
+++

# After `msync`, inotify reports an open, a read and a close that no program made

## How it shows

An independent tester of a studio's programs found it, on release 0.5.0.

A program makes a file in a watched folder, maps it, fills half of it and calls `msync`. inotify on that same node reports that the file was opened, read and closed, though no program did any of that.
So `inotifywait -e close` takes the half-written file for finished. Right: no event until the program closes it, as on a local disk. It breaks P61 and P19, in plain use.
After a writeback the daemon retains the pages through a handle of its own (`through_own_handle` in crates/mount/src/barriers/own_calls.rs), and the kernel reports that like anybody's.
CONTROL=1 writes with `pwrite` and `fsync`.

## What was tried

Nothing yet.

## The test

[`mapping-gives-false-close-event`](../../tests/bugs/wrong/mapping-gives-false-close-event.py) is expected to fail.
