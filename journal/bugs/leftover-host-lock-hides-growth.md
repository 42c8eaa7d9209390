+++
status = "open"
class = "wrong-data"
issue = "**After a hot log is truncated or renamed, `sendfile` and mappings can miss its growth**. `read` is right."
scripts = ["leftover-host-lock-hides-growth", "leftover-host-lock-in-order"]
+++

# After a hot log is truncated or renamed, `sendfile` and mappings can miss its growth

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

A node that has a log open is not told that it has grown: `sendfile` and `FIONREAD` stop at the old end, and a mapping gets `SIGBUS` past it.

No fault is needed. Two nodes append to a log. A third truncates it, and opens it. The next appends are synced, yet the third node misses
them until it asks its daemon about the file. Twelve such jobs run side by side. Right: it sees them once they have returned (P3, P20).

## The cause

By reading: the truncate ends the deferral, so an appender has `Hosts::keep_tail` (crates/fs/src/hot/client.rs) ask for its tail's commit. The
host has resigned, so that asks for the host lock, and is dropped when word of the commit comes. `demote_inode` (hot/demote.rs) releases
the host lock while the request is unanswered, which does nothing, and the grant then stays cached. In the next deferral that node is the
host with the old grant, so `Sizes::watchers` (hot/sizes.rs) lacks every node that has opened the file in between.
CONTROL=1 syncs the appends before the truncate, so that no tail is kept.

## What was tried

Nothing yet.

## The test

[`leftover-host-lock-hides-growth`](../../tests/bugs/wrong/leftover-host-lock-hides-growth.py) is expected to fail.
