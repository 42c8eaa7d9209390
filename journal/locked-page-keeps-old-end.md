# `sendfile` stops at a file's old end while one of its pages is locked

**This bug is open.**

## How it shows

A node is fenced while one of a file's pages cannot be dropped, as when a starved thread has it locked, or, by reading, the daemon froze in the moment between taking a read off its list and answering it. Until the page goes, `sendfile` at that file's old end gives zero bytes, whatever other nodes have appended.

## The cause

The supervisor hides a file's end only when the file has no pages, since the rest of a cached last page would show as zeros. The fencing does not wait for a purge that has stood still for 1.5 s, or any user could hold it up.

## What was tried

[Other files' ends are now hidden, and the purge goes around a read that a frozen daemon has taken](stuck-purge-leaves-old-ends.md).
A fix is left to try for a locked page that is not the last: the end could be hidden once the last page has gone. The daemon would then have to show the end again while the file has pages that are locked or dirty, which it has never had to.

## The test

[`locked-page-keeps-old-end`](../tests/bugs/lost/locked-page-keeps-old-end.py) is expected to fail.
