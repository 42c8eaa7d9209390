+++
status = "fixed"
+++

# `fsync` succeeded for a file whose mapped stores a crashed node had lost

## How it showed

A program stored to a mapping. The node's daemon died before the page was written back, and another took its place. The mapping's own `msync` failed, and so did the next `syncfs`.
But an `fsync` through a new handle returned 0, and the store was gone. The developer who fixed [the same for other changes](fsync-hides-crash.md) found it.

## The cause

A store comes with no request, so the daemon listed its file only once a page came down.

## The fix

A file is listed exactly while the kernel could have a store that the daemon has not seen: it can be mapped, and the kernel has a writable page of it, or [one that has gone may be pinned](crash-hides-late-store.md) (`durability::at_risk`).
While the supervisor covers, and so after a fencing until the kept pages have been dealt with, no such file is struck off.

| Listed | A lost store is reported | False alarms |
|---|---|---|
| From a page's write-back, as before | No | None from mappings |
| From the first writable page until the last mapping goes | Yes | Also for [a store that another node has synced](hot-file-fails-fsync.md), 3 of 3 |
| While the kernel has a writable page | Yes | Only for [a mapping that has been synced, and keeps its pages](crash-raises-false-alarm.md) |

Not built: the supervisor and the undertaker are sent the dirty pages as they purge a dead mount, and could list those files. That hides the loss if all three die, so it can only serve to clear a file.

## The test

[`fsync-hides-lost-store`](../../tests/bugs/lost/fsync-hides-lost-store.py), and [`second-store-escapes-crash-list`](../../tests/bugs/lost/second-store-escapes-crash-list.py) for a file that is struck off and stored to again. Both fail on 0.1.0.

## What is left

By reading: no loss is listed while `/run` is full or cannot be written, which the log says. A rename or an unlink lists the directories, but not the file.
And the list has no threads, so a neighbour's `fsync` can use up the error before the author opens the file again, as on a local disk.
