+++
status = "limit"
class = "wrong-data"
issue = "**After an append to a hot file has given `EIO`, `sendfile`, `FIONREAD` and mappings can see its bytes later than `stat` does**, on a node that the file's host could not reach. Call `fstat` first."
races = ["failed-append-reaches-sendfile-late"]
+++

# A failed append reaches `sendfile` late

It is what [the fix for `stat`](failed-write-is-seen-late.md) has left.

## How it shows

A host commits an append, but cannot tell a reader's node of the new size before the call's deadline. The call gives `EIO`. That node's kernel keeps the old size until it is reached or fenced. No append that succeeded is ever missed.

## Why no fix is possible

Those calls go by their kernel's size, and ask nobody. So the disk and each reader's kernel would have to change together or not at all, within a deadline, while messages are lost. That is the problem of the two generals.

- To tell the readers first only moves the doubt: one has the new size when the append gives up.
- To undo the append fails if any reader has been told.
- To wait with no deadline, as NFS does, breaks the brief's promise of an answer within 30 s. Nobody is cut off from the disk here, so no fencing need end the wait.

## The test

[`failed-append-reaches-sendfile-late`](../../tests/bugs/wrong/failed-append-reaches-sendfile-late.py) is expected to fail.
