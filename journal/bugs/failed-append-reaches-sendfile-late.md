+++
status = "fixed"
+++

# A failed append reached `sendfile` late

It was what [the fix for `stat`](failed-write-is-seen-late.md) had left.

## How it showed

A host committed an append, but could not tell a reader's node of the new size before the call's deadline. The call gave `EIO`. That node's `sendfile` and mappings gave the old end, and later the new bytes.

## The cause

Those calls ask nobody at or past their kernel's size, and a host told its readers only after the commit.

It was first argued to be a limit, as the problem of the two generals. [A check of that argument](../checking-the-verdicts.md) found that it holds only for `FIONREAD`. Below the kernel's size, the others send a `READ`, which can wait or fail.

## The fix

[A host tells the readers first](../telling-readers-first.md), and grows the file only once all have the size. So a change that has happened is within every reader's size, and one that could not be told never happens.
That holds for any growth of a hot file, once the cluster speaks level 16.

`FIONREAD` on a node that was told can count the bytes of the failed call until the size is taken back. That is part of [its limit](fionread-beside-growth.md).

## The tests

[`failed-append-reaches-sendfile-late`](../../tests/bugs/wrong/failed-append-reaches-sendfile-late.py) now has a reader on every node, and also demands that each gets the true size back unasked.
The story `proposals::an_append_that_could_not_be_told_to_every_reader_is_never_seen` kills the sender or the host while a reader holds the telling up. Both fail without the fix.
