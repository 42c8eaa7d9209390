+++
status = "open"
class = "false-errors"
issue = "**The file handle of a new file that a fencing undid gives `EIO` or `ENOENT` on that node**, where others give `ESTALE`. Open the file by its name instead."
scripts = ["lost-files-handle-gives-eio"]
+++

# A lost file's handle gives `EIO` or `ENOENT`

## How it shows

A node makes a file, and is fenced before that is durable. After it rejoins, `open_by_handle_at` there gives `EIO` if the file was open through the fencing, and `ENOENT` if not. [The manual](../../docs/gateways.md#file-handles) promises `ESTALE`.
8537db94 does the same.

## The cause

By reading, that node's kernel still has the inode, and so sends an open with no lookup. `explain_freed` cannot tell that from an open by a path or through `/proc/self/fd`, which must never give `ESTALE`.

## The test

[`lost-files-handle-gives-eio`](../../tests/bugs/answers/lost-files-handle-gives-eio.py) is expected to fail.
