+++
status = "open"
class = "false-errors"
issue = "**A sync or a `close` gives `EIO`, mostly though nothing is lost**, if another node changes a sector during or within a second of a direct read into its mapping, or a write through `/proc/PID/mem`. That store is then dropped, even if the two had no byte in common, and so are two into one page for a change between them. Read into a private buffer."
races = ["overwritten-late-store-gives-eio", "two-pins-lose-both-stores"]
+++

# A sync or a `close` gives `EIO`, mostly though nothing is lost

## How it shows

A sync or a `close` gives `EIO`, mostly though nothing is lost, if another node changes a sector during or within a second of a direct read into its mapping, or a write through `/proc/PID/mem`. That store is then dropped, even if the two had no byte in common. Read into a private buffer.

It needs no fault. Each handle that is open for writing on that node gives the error once, and so does `syncfs`. [An outside recorder](../promise-checks.md) met it in several runs.
In one, the other node's swap had read the old word, and so came first. There the pinned store was really lost, and the error was its report.

## The cause

It came with [the cure for lost stores to pinned pages](pinned-page-loses-store.md). A late store is merged only if the file still has [the sectors](late-store-mixes-with-write.md) that were written back. If it has not, the daemon
cannot tell whether the store or the other write came first, so it reports a loss. Before that cure, such stores were lost in silence, which is worse.

## What was tried

[Merging the store before the lock leaves](late-store-is-merged-late.md#what-was-tried) ended the error for short reads of one page, but [did more harm](waiting-for-pins-stalls-a-node.md), and was taken out.

The error cannot go otherwise without losing stores in silence. The other node may have read the old bytes and written what it made of them. Then the store came second, and letting the write win loses it.
The file looks the same after a write that came second. No fix is left to try.

## The test

[`overwritten-late-store-gives-eio`](../../tests/bugs/wrong/overwritten-late-store-gives-eio.py) is expected to fail.

So is [`two-pins-lose-both-stores`](../../tests/bugs/wrong/two-pins-lose-both-stores.py), which an independent tester of [the cure for a mixture](late-store-mixes-with-write.md) found, and which that cure has caused.
Two direct reads into one page look like one that spans the sectors between them. So another node's write to one of those drops both stores, and fails the sync.
To keep them would bring back a mixture that nobody hears of, which is worse, so the cure stays.
