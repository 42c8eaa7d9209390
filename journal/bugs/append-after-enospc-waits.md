+++
status = "open"
class = "false-errors"
issue = "**After appends have given `ENOSPC`, the next can wait 16 s and then give `EIO`**, if another node follows the log. It has written nothing, so append again."
no_test_yet = "The recorder met it once, with the seed 185674233. A script would need a full volume, a follower on another node, and several refused appends in a row."
+++

# An append after `ENOSPC` waits 16 s, and gives `EIO`

## How it shows

[The recorder](../promise-checks.md#at-a2169451) filled the volume while one node appended to a log of 240 bytes. That node and one other had it mapped, and followed it.
Three appends gave `ENOSPC` within 0.1 s. The fourth took 15.9 s and gave `EIO`, though there was room again after 2 s. The node logged `refused an append that followed a failed write`.
It wrote nothing, and the next one was right, with the right position. It breaks P14, P17 and P52.

    tests/promise-check/run GLOCKWORKS 185674233 25 --work file,log,tiles --faults fill --without ring,fionread,pinned,punch,directory,program

## The cause

That refusal is new in this release, and came with [the fix of a wrong position](position-counts-failed-append.md). The manual allows its error, but not the wait.

By reading, and not proved: `finds_an_overlap` in `hot/false_ends.rs` looks 750 times, 20 ms apart, unless the node knows of a failure. That matches the time.
So the node did not know, though the appends that had failed were its own. `note_told` clears that knowledge, and so a later failed append may hide an earlier one's taking back.

## What was tried

Six more runs with only logs and a full volume did not show it, in 17 fillings. No fix was tried.
