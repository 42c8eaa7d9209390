+++
status = "open"
class = "false-errors"
issue = "**What a direct read puts into a shared mapping is lost, and the next sync or `close` gives `EIO`**, if another node takes the page during that read, and any other node overwrites some of the file before the store is merged, within a second. The same holds for a write through `/proc/PID/mem`. Nodes that each load a part of one file in that way often meet it. Read into a private buffer."
scripts = ["two-pins-lose-both-stores"]
+++

# A store to a pinned page is refused beside another node's write

## How it shows

It needs no fault. Each handle that is open for writing on that node gives the error once, and so does `syncfs`. The error means that the store is not in the file, even if the other write would have replaced it anyway.
[An outside recorder](../promise-checks.md) met it in several runs.

## The cause

A late store is merged only if [no other node has overwritten any of the file](../when-a-late-store-may-be-merged.md) since its page's lock left. Otherwise the daemon cannot tell which bytes were written, nor which of the two came first.

## What was tried

[Waiting for the pin before the lock leaves](late-store-is-merged-late.md#what-was-tried) ended the error for short reads of one page, but [did more harm](waiting-for-pins-stalls-a-node.md), and was taken out.
Stores that have landed by then are now written first, with no wait. That cured [`overwritten-late-store-gives-eio`](../../tests/bugs/wrong/overwritten-late-store-gives-eio.py), whose page keeps its lock until the read has returned.

[Comparing sectors](late-store-mixes-with-write.md) kept more stores, but [let some undo synced changes](late-store-undoes-synced-change.md). To keep them exactly, every node would have to record the range of each write for as long as any other retains a page.

The error cannot go without losing stores in silence. The other node may have read the old bytes and written what it made of them. Then the store came second, and the file looks the same as if it had come first.

## The test

[`two-pins-lose-both-stores`](../../tests/bugs/wrong/two-pins-lose-both-stores.py) is expected to fail.
