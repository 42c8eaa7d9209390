+++
status = "fixed"
+++

# A lost file's handle gave `EIO` or `ENOENT`

## How it showed

A node makes a file, and is fenced before that is durable. After it rejoined, `open_by_handle_at` there gave `EIO` if the file was open through the fencing, and `ENOENT` if not. [The manual](../../docs/gateways.md#file-handles) promises `ESTALE`.

## The cause

A trace of the daemon showed no lookup, since that node's kernel still had the inode. For the closed file came an OPEN that was given `ESTALE`, and a second that was given `ENOENT`. The open file got no further than the GETATTR of the kernel's check of permission, which was given `EIO` because the file's end was hidden.
Those are the answers for a path or `/proc/self/fd`, which must never end in `ESTALE`, and the requests are the same.

## The fix

When either request finds its inode freed, the caller's system call is looked up. `open_by_handle_at` is given `ESTALE`.
The kernel's own NFS server makes no system call, and so would still get the old answers. It is not among the gateways that are tested.

## The test

[`lost-files-handle-gives-eio`](../../tests/bugs/answers/lost-files-handle-gives-eio.py), unchanged.
