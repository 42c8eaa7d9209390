+++
status = "open"
class = "false-errors"
issue = "**On a dead mount, a file handle gives `ESTALE` though its file has a name**, or `ENOMEM` just as the daemon dies."
scripts = ["dead-mount-makes-handle-stale"]
+++

# On a dead mount, a file handle gives `ESTALE` though its file has a name

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

Once a node's daemon has died, the file handle of a file that still has its name gives ESTALE there, and not ENOTCONN.

A gateway's daemon is killed, and started again. NFS-Ganesha holds the dead mount until it is restarted too, and opens each client's handle
through it. `open_by_handle_at` says that the file has gone, which an NFS client takes as final. The same handle works on the new mount.
It takes a file that the gateway's kernel no longer has, as after another node's rewrite.

Right: ENOTCONN, as for a path (P49). P162 says that a handle gives ESTALE only once its file has no name, and P315 that clients go on with theirs.

## The cause

By reading: the kernel looks up `.` in the inode, and turns every error of that into ESTALE, except ENOMEM (`exportfs_decode_fh`, `do_handle_to_path`).
The supervisor and the undertaker (crates/mount/src/supervisor) fail that lookup like any other request, and then abort the connection.

The recorder also saw ENOMEM, seven times within a second of one daemon's death. That is how [such a lookup is now failed](outage-makes-handle-stale.md) until the connection is aborted.

With CONTROL=1 the daemon is not killed.

## What was tried

Nothing yet.

## The test

[`dead-mount-makes-handle-stale`](../../tests/bugs/answers/dead-mount-makes-handle-stale.py) is expected to fail.
