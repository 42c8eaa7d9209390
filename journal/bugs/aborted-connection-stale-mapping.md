+++
status = "fixed"
+++

# Mappings show old data for good

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** After an abort that it did not make, a node gives up no lock, writes back, and fails. The case `abort` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) covers it. Until 0.6.0, what follows was true of [a farm that chose `"none"`](no-fence-agent.md).

## How it shows

Mappings show old data for good if root aborts a mount's connection by hand. Kill the volume's programs first.

## The cause

After an abort the kernel takes no more notifications, and it drops no pages by itself.

The background is in [The connection was aborted before the kernel's cache was empty](lone-daemon-stale-mapping.md).

## What was tried

Our own commands [never abort before the cache is empty](down-cuts-purge-short.md). Nothing can stop root from aborting at once, and `fuse_dev_do_write` then refuses every notification.
So four other ways to drop a mapped page were run on an aborted mount.

| Way | Result |
|---|---|
| `POSIX_FADV_DONTNEED` on a handle from before | The mapping still showed the page. |
| `MADV_PAGEOUT` on each program that maps it | It worked for one program, but not for a page that two had mapped. |
| Opening the file with `O_DIRECT` | `ENOTCONN`. |
| A private `mmap` of an `O_DIRECT` handle from before | It worked, since `fuse_file_mmap` drops the file's pages without a request. But the node would have to keep every cached file open, and an unmount would then never reach it. |

**Killing the programs** was then tried, with a process that stood in for the daemon. After the abort it killed every program that mapped the volume, and dropped the pages of every open handle through `pidfd_getfd`.

| Program | Result |
|---|---|
| It mapped a file, and would have read it again | Killed |
| It mapped a file, and would never have touched it again | Killed too |
| It had a file open | `sendfile` gave `ENOTCONN` |
| Its handle was on its way through a Unix socket | `sendfile` gave old data afterwards |
| It was at the end of a file that another node then grew | `sendfile` said that there was no more, since no end can be hidden after an abort |

Another node's write was synced 5 ms after the abort, so the daemon would also have to keep its locks until the search had ended.
So this kills programs that were doing no harm, and still gives old data. It was not kept, and no other fix is left to try. An operator who wants it can run `fuser -km` first.

## The test

[`aborted-connection-stale-mapping`](../../tests/bugs/lost/aborted-connection-stale-mapping.py) is expected to fail without a fence agent.
