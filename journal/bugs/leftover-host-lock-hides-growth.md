+++
status = "fixed"
+++

# After a hot log is truncated or renamed, `sendfile` and mappings can miss its growth

## How it shows

An independent tester of hot inodes found it, on release 0.5.0.

A node that has a log open is not told that it has grown: `sendfile` and `FIONREAD` stop at the old end, and a mapping gets `SIGBUS` past it.

No fault is needed. Two nodes append to a log. A third truncates it, and opens it. The next appends are synced, yet the third node misses
them until it asks its daemon about the file. Twelve such jobs run side by side. Right: it sees them once they have returned (P3, P20).

## The cause

The truncate ends the deferral, so an appender has `Hosts::keep_tail` ask for its tail's commit. The host has resigned, so that asks for the host lock, and is dropped when word of the commit comes.
The inode's demote then released the host lock while that request was unanswered, which did nothing. The grant won against the cancel, and stayed cached.
In the next deferral that node was the host under the old grant, whose list of watchers lacked every node that had opened the file since.

`oust`, `move_name`, `send_batch` and any deadline drop such requests too. By reading, a leftover lock on a directory was worse: `Recaller::inherit` takes a cached host lock for the right to change it, even under a shared lock. That was not reproduced.

## The fix

- `Glock::release` outwaits an unanswered request, and gives back what it brings. That is the one cure for all who drop one.
- The inode's demote first waits for `keep_tail` to end. It goes round again if a page's own demote has sent a late store meanwhile, so the deferral ends only with nothing left that could ask.
- Two assertions demand that the host lock is taken only within its deferral, and is never there when an inode's lock arrives. The audit demands the same of every trace.
- `VacantSlots::borrow` gives a grant back even if it is dropped. Before, that kept every other node's caretaker from the slot.

A prefetched page's lock can still outlast its deferral. Nothing is cached under it, it carries no list, and it can be evicted, so it does no harm.

The cost: such a demote waits for one more answer from its master. An unmount that waits for a lost master in this way now commits, and gives up with an error after 25 s.

## The test

[`leftover-host-lock-hides-growth`](../../tests/bugs/wrong/leftover-host-lock-hides-growth.py) and [`leftover-host-lock-in-order`](../../tests/bugs/wrong/leftover-host-lock-in-order.py) show it on release 0.5.0, the first within 70 turns. It now has no stale turn in 10,790.
`a_release_outwaits_a_request_and_gives_its_grant_back` tests the lock machine, and `a_host_lock_is_held_only_under_a_deferred_one` the audit's judge.
