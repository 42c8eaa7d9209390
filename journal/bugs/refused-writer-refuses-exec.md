+++
status = "limit"
class = "false-errors"
issue = "**An `exec` gives `ETXTBSY`** while an open for writing on its node is being refused, and the two can refuse each other. Try again."
races = ["refused-writer-refuses-exec"]
+++

# An `exec` gives `ETXTBSY`

## How it shows

An `exec` gives `ETXTBSY` while an open for writing on its node is being refused. Try again.

The two can refuse each other, so that the open fails too, though nothing runs the file. [An outside recorder](../promise-checks.md) has seen that with the seeds 56848334 at 9349bc0 and 96571474 at c03de01.

## The cause

`do_dentry_open` counts a writer on the inode before it sends the request, and stops only when the refused caller next runs. `do_open_execat` looks at that count after the daemon has
answered its own open, and fails without another request. The daemon can neither refuse the writer before it is counted, nor have the `exec` try again.
By reading, the `exec` has its claim by then, and that is what refuses a writer when nothing else does.

The background is in [Locks that end with a close](../locks-that-end-with-a-close.md).

## What was tried

The daemon held its answer to an `exec` until every open for writing that it knew of had been refused. In two runs of the script, 198 of 278 and 198 of 269 `exec`s still failed,
against 96 and 97 in a hundred without the wait. The refused caller is still counted until it runs, and its next open is counted before the daemon hears of it. So the wait was taken out again.

## The verdict

This is the same as a local disk, where a writer is also counted before it is refused. With a lease refusing every writer, 543 of 3,134 `exec`s failed on ext4, and 432 of 2,361 on XFS. That both calls can fail is ours alone, and has no fix.

## The test

[`refused-writer-refuses-exec`](../../tests/bugs/wrong/refused-writer-refuses-exec.py) is expected to fail. It shows only the refused `exec`.
