+++
status = "fixed"
about = "as on XFS"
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

## The verdict

**XFS does the same.** The script opens the handle of a file that the kernel has forgotten, on each dead mount:

| | Gives |
|---|---|
| Glockworks, with its daemon killed | `ESTALE` |
| XFS, shut down | `ESTALE` |
| ext4, shut down | `EIO`. It can still fetch the inode, and fails the `open` |

No other answer can be had. In Linux 6.12, an aborted connection fails each request with `ENOTCONN` before anybody sees it (`fs/fuse/dev.c:134`), and `do_handle_to_path` makes that `ESTALE` (`fs/fhandle.c:243`).
Only `ENOMEM` passes, and to give that somebody would have to keep the dead connection open for ever. Its abort is what frees the programs that wait on it.

The handle works on the new mount, so a server must be restarted with its daemon.

## The test

[`dead-mount-makes-handle-stale`](../../tests/bugs/answers/dead-mount-makes-handle-stale.py) fails if Glockworks gives an answer that neither of the others does. It used to demand `ENOTCONN`.
