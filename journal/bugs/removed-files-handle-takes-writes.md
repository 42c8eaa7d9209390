+++
status = "open"
class = "wrong-data"
issue = "**An NFSv3 handle of a replaced file still reads and writes**, in place of `ESTALE`."
scripts = ["removed-files-handle-takes-writes"]
+++

# An NFSv3 handle of a replaced file still reads and writes

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

An NFSv3 workstation has read and written a file through the gateway of docs/gateways.md. Another node replaces the file by a rename. The old handle never gives ESTALE:
it reads the old bytes, and a write and a COMMIT through it succeed, into a file that has no name. There is no fault.
Right: a handle works for as long as its file has a name, and then gives ESTALE (P162). With CONTROL=1 the workstation has not used the file before, and it does.

## The cause

By reading: with the manual's settings Ganesha keeps its descriptor open. The count of links is looked at only in `look_up_by_handle` in crates/mount/src/names/file_handles.rs, which the kernel does not ask while it has the inode.

## What was tried

Nothing yet.

## The test

[`removed-files-handle-takes-writes`](../../tests/bugs/wrong/removed-files-handle-takes-writes.py) is expected to fail.
