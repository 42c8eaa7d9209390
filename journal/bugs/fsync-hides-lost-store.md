+++
status = "open"
class = "lost-data"
issue = "**`fsync` through a new handle succeeds for a file whose mapped stores were lost** when its node's daemon died and was started again. Use `msync` on the mapping, or `syncfs`."
races = ["fsync-hides-lost-store"]
+++

# `fsync` succeeds for a file whose mapped stores a crashed node has lost

## How it shows

A program stores to a mapping. The node's daemon dies before the page is written back, and another takes its place. The mapping's own `msync` fails, and so does the next `syncfs`.
But an `fsync` through a new handle returns 0, and the store is gone. After a fencing it would fail. The developer who fixed [the same for other changes](fsync-hides-crash.md) found it.

By reading, three lesser cases remain too. No loss is listed while `/run` is full or cannot be written, which the log says. A rename or an unlink lists the directories, but not the file.
And the list has no threads, so a neighbour's `fsync` can use up the error before the author opens the file again, as on a local disk.

## The cause

A store comes with no request, so the daemon cannot list its file.

## What was tried

The list was built, and covers a page from when it comes down. The daemon could list every file that is mapped writable, but a database that had synced all its stores would then be told of a loss. So that was not built.

The fix that is left to try is in the supervisor and the undertaker. They are sent the dirty pages as they purge a dead mount, and could add those files to the list.

## What to do

Use `msync` on the mapping, or `syncfs`.

## The test

`fsync-hides-lost-store` in `tests/bugs/lost` is expected to fail.
