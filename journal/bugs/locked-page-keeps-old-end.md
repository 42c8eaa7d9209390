+++
status = "fixed"
+++

# `sendfile` stops at a file's old end while one of its pages is locked

**With a fence agent, [no lock leaves a machine that has power](../no-lock-leaves-a-machine-with-power.md).** The case `lock_page` of [`power-cut-leaves-nothing-stale`](../../tests/bugs/lost/power-cut-leaves-nothing-stale.py) covers it. Until 0.6.0, what follows was true of [a farm that chose `"none"`](no-fence-agent.md).

## How it shows

A node is fenced while one of a file's pages cannot be dropped, as when a starved thread has it locked, or, by reading, the daemon froze in the moment between taking a read off its list and answering it. Until the page goes, `sendfile` at that file's old end gives zero bytes, whatever other nodes have appended.

## The cause

The supervisor hides a file's end only when the file has no pages, since the rest of a cached last page would show as zeros. The fencing does not wait for a purge that has stood still for 1.5 s, or any user could hold it up.

## What was tried

[Other files' ends are now hidden, and the purge goes around a read that a frozen daemon has taken](stuck-purge-leaves-old-ends.md).

**Hiding the end once the last page has gone** was built, and left out. The supervisor hid a file's end if every page that its purge had yet to drop lay wholly below the size on the board.

To try it, the first of a log's three pages was really locked: a store notification was sent through the daemon's descriptor, from a buffer whose fault `userfaultfd` held. Each case ran once, with a debug build.

| With that page locked | Without the change | With it |
|---|---|---|
| The daemon is frozen and fenced, and another node appends. `sendfile` at the old end | Gives zero bytes | Waits, which is right |
| The daemon is paused for 2.7 s, and is not fenced. Then its own node appends | Takes 0.01 s | Takes 1.5 s, the first time |
| `sendfile` of what was just appended, three times | Gives the bytes | Gives `EIO` each time |

The daemon logged that it had refused a page. By reading, it shows the end again by a reply with a smaller size, after which the kernel drops all of the file's pages, and so waits for the locked one.
Until that cut has landed the size cannot be raised, so fills past it fail, and a load through a mapping would get `SIGBUS`. The supervisor cannot tell a pause from a fencing, so it cannot keep the change for the second.

It was left out for three reasons:

- It gives errors on a node that was only paused.
- It does nothing if the last page is the locked one, and the test below still showed the bug.
- By reading, it could give a new wrong answer. The board has the low 32 bits of the latest size that the kernel was sent, and that can be greater than the file's. A locked last page would then be taken for an earlier one, and its rest would show as zeros.

No other fix is known. For a locked last page none is possible by a size: the true one gives the old end, and any greater one shows zeros once the page is unlocked.

## The test

[`locked-page-keeps-old-end`](../../tests/bugs/lost/locked-page-keeps-old-end.py) passes because the supervisor gives no proof while a page is left, so the append waits. With proof given for a purge that is stuck, it showed the bug in 3 of 3 runs.
It also passes when no end is hidden, which once made it look like a test that cannot fail. But this file's end is never hidden.
