# Other nodes missed a direct read into a mapping for a second, or made its sync fail

## How it showed

A direct read into a shared mapping had returned, and another node still read the old bytes. If that node wrote them, the reader's next `msync` or `close` gave `EIO`.
It needed no fault, and [an outside recorder](promise-checks.md) met both.

## The cause

A recall dropped the page while the read had it pinned, and gave the lock away. The store landed in the [retained page](pinned-page-loses-store.md), which was compared only at a call on the same node, or once a second.

## The fix

The lock now stays until the store is in the file (`session::pin_waits`).

1. Once a recall has dropped a page that was written back, it looks at the threads of the processes that have opened the file for mapping, or faulted on it.
   It waits while one sleeps in a direct read into that page, for at most half a second. A thread that is ready to run shows nothing, so it is given 0.1 s to fall asleep or to run for a millisecond.
2. The recall then merges the store itself. It can take no lock to read the page, so the daemon keeps what the file has there for as long as the lock is on its node.
3. A fill waits in the same way, since the kernel also drops pages by itself. It brings no pinned page in unasked.
4. A read can outlast the wait, or be faulting on a later page of its buffer, which needs the very lock that is leaving. The lock then goes, and the node asks for it again at once.
   So the next to want the page must call it back, which merges the store. The file's fills wait for that, and with them the faulting read.

## The test

`short-pin-is-merged-late` has a read and a write on another node, and a load on the same one. Before the fix, 14 of its 15 trials failed.

A stress made direct reads from a local disk into a mapping, and read the bytes on a second node at once, while a third read and wrote the page and another program kept mapping it.

| Stale reads | Before | With steps 1 and 2 | Now |
|---|---|---|---|
| Reads of one sector | 15 of 1,331 | 0 of 1,074 | 0 of 949 |
| Reads of 16 pages | 60 of 427 | 72 of 203 | 4 of 138 |

## The cost

A recall or a fill of a page that has been written back reads a few files in `/proc` for each thread of the file's users, up to 512 threads. If one of them is busy, it takes some milliseconds, and up to 0.1 s on a crowded machine.
Measured on crowded cores, the stress made between a third and three quarters as many rounds, and fsx took a tenth longer. A program that keeps pinning a file's pages can hold up each recall of them for half a second.
By reading, a retained page that has been filled again takes a second copy. No format or protocol changed.

## What is left

Asynchronous reads, and a short gap when the lock had to leave. Such a store is still [seen late](late-store-is-merged-late.md), or [fails a sync](overwritten-late-store-gives-eio.md).
