+++
status = "fixed"
+++

# In an outage of over 25 s, a file handle gives `ESTALE` though its file has a name

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

The file handle of a file that still has its name gives ESTALE while its node is cut off, and works again afterwards.

A gateway's node is cut off from the farm. `open_by_handle_at` waits for 25 s, and then says that the file has gone. So does every
later one, at once. An `open` by path gives EIO, which is right. An NFS server passes ESTALE on, and its clients take that as final.

Right: any error but ESTALE. P162 says that a handle works for as long as its file has a name, and *then* gives ESTALE. P45 says EIO.

## The cause

`look_up_by_handle` in crates/mount/src/names/file_handles.rs lets the lookup of `.` fail with EIO, like any other request.
The kernel (`exportfs_decode_fh`, `do_handle_to_path`) turns every error of that lookup into ESTALE, except ENOMEM.

With CONTROL=1 the cut lasts for 2 s.

## The fix

The daemon and the supervisor fail such a lookup with `ENOMEM` (`Request::passing_error`), which the kernel passes on.

## The cost

The error names the wrong cause. A [dead mount](dead-mount-makes-handle-stale.md) has nobody left to answer.

## The test

[`outage-makes-handle-stale`](../../tests/bugs/answers/outage-makes-handle-stale.py) showed it on release 0.5.0, and passes now.
