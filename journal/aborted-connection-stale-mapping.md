# Mappings show old data for good

**This bug is open.**

## How it shows

Mappings show old data for good if root aborts a mount's connection by hand, or a purge outlasts the 60 s of `umount -f` or the 10 s of `down`. Kill the volume's programs first.

## The cause

After an abort the kernel takes no more notifications, and it drops no pages by itself.

The background is in [The connection was aborted before the kernel's cache was empty](lone-daemon-stale-mapping.md).

## What was tried

Our own commands now empty the cache before they abort, but they must end. Nothing can stop root from aborting at once, and `fuse_dev_do_write` then refuses every notification.
So four other ways to drop a mapped page were run on an aborted mount.

| Way | Result |
|---|---|
| `POSIX_FADV_DONTNEED` on a handle from before | The mapping still showed the page. |
| `MADV_PAGEOUT` on each program that maps it | It worked for one program, but not for a page that two had mapped. |
| Opening the file with `O_DIRECT` | `ENOTCONN`. |
| A private `mmap` of an `O_DIRECT` handle from before | It worked, since `fuse_file_mmap` drops the file's pages without a request. But the node would have to keep every cached file open, and an unmount would then never reach it. |

What is left is to kill the programs, which is the operator's choice.

## The test

[`aborted-connection-stale-mapping`](../tests/bugs/lost/aborted-connection-stale-mapping.py) is expected to fail.
