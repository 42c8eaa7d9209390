+++
status = "fixed"
about = "as on ext4"
+++

# A dead mount fails one `syncfs` for each handle

## How it shows

A daemon dies. `syncfs` through a handle that was open fails, and the next through that same handle gives 0, even from another process that shares it. No new handle can be opened, and every other call fails.

## The cause

Those kernels ask the daemon nothing, and tell each handle once of a failed writeback. A dead mount can have no more of those.

## What was considered

A process could stay behind to fail [the bell's](../a-bell-for-sync.md) rings for as long as the dead mount lasts. But overlapping calls share a ring's one error, and that process can be killed too.

## The verdict

A dead ext4 does worse on the same kernels. [`guest/dead-handle`](../../tests/guest/dead-handle.sh) makes a directory and writes a file, ends the mount, and calls `syncfs` three times through one handle.

| Calls that fail before the first gives 0 | ext4, after its shutdown call | Glockworks, with its daemon killed |
|---|---|---|
| Linux 6.1 | 0 | 1 |
| Linux 6.12 | 0 | 1 |

The test fails if Glockworks fails none, or fewer than ext4. Its ext4 has no journal, since BusyBox formats it, but by reading, `ext4_sync_fs` returns 0 for a dead mount before it looks for one.
A trial also failed a writeback under a living ext4 and XFS. Each then failed only a handle's first `syncfs`.
