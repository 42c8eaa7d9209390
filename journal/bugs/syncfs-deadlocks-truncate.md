+++
status = "open"
class = "hangs"
issue = "**On a detached or read-only mount point, `syncfs` and a truncate can wait for each other until `EIO`.**"
no_test_yet = "It is known only from reading. Both calls in a loop after `umount -l`, with punches and stores to a mapping, did not show it in two runs of 10 s."
+++

# On a detached or read-only mount point, `syncfs` and a truncate can wait for each other until `EIO`

## How it shows

On a detached or read-only mount point, `syncfs` and a truncate or punch wait for each other until `EIO`.

An independent reader of the journal and the documents found that it had no entry. It is told in [`old-node-renames-for-real`](old-node-renames-for-real.md).
It takes rare calls. The promises: P37.

## What is left to try

None is known.
