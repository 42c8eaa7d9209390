+++
status = "fixed"
+++

# An append after `ENOSPC` waited 16 s, and gave `EIO`

## How it showed

[The recorder](../promise-checks.md#at-a2169451) filled the volume while one node appended to a log of 240 bytes. That node and one other had it mapped, and followed it.
Three appends gave `ENOSPC` within 0.1 s. The fourth took 15.9 s and gave `EIO`, though there was room again after 2 s. The node logged `refused an append that followed a failed write`.
It wrote nothing, and the next one was right, with the right position. It breaks P14, P17 and P52.

    tests/promise-check/run GLOCKWORKS 185674233 25 --work file,log,tiles --faults fill --without ring,fionread,pinned,punch,directory,program

## The cause

That refusal is new in this release, and came with [the fix of a wrong position](position-counts-failed-append.md). The manual allows its error, but not the wait.

An append looks for 15 s for the cause of a false size, unless that has been taken back. A host took its failed sizes back. The holder of the exclusive lock never did, though its room can go while it tells the watchers.
That gives this very symptom. The recorder's own run was not repeated, so it is not proved to have been the same.

## The fix

`transact_resizing` takes back each size that it has told in vain, as a host does, and a write that is refused for room returns only after that. It costs no event unless a change fails, and such a call 100 ms.

A host's refusal [does not wait for that](../what-close-and-appends-confirm.md#false-ends).

## The test

[`append-after-enospc-waits`](../../tests/bugs/answers/append-after-enospc-waits.py) takes a quota's last block while a watcher is being told.
