+++
status = "fixed"
+++

# A survivor's append gave `EIO` after another node's death

It came with [the refusal of false ends](position-counts-failed-append.md), and was in no release. A model that had written none of that found it, in an independent check.

## How it showed

A node was killed while it appended to ten logs. Three survivors, which had them open for reading too, then appended in turn.

| The log | Appends that gave `EIO`, after a second |
|---|---|
| Had only that writer | 30 of 30 of the first survivor's |
| Was hot | 3 of 120 of the second survivor's |

## The cause

An append was excused if a recovery was due, or ended while it was with `append_from`. But one that waits for a dead holder's lock does so in an earlier try, at the expected end, and so came just too late.
So did any append that began after the recovery, and before the review had lowered its kernel's size.

## The fix

**A recovery is a shrink of every file.** The node forgets what it had been told, as it does for a truncate, and the count of recoveries has gone.
An open that has waited through a recovery starts again if its size is in doubt. It could otherwise give the kernel the dead node's size after the review.
Such an append's position [is wrong, as in 0.6.0](racing-append-position-is-wrong.md#beside-a-nodes-death).

## The tests

[`append-after-death-fails`](../../tests/bugs/answers/append-after-death-fails.py) showed it in three runs of three, and then in none of ten. Nor did 1,200 such appends give an error, or 320 in a farm with two nodes of 0.6.0.
In the simulator, `proposals::an_append_just_after_a_dead_nodes_recovery_does_not_fail` failed without the fix.
The open's case was found by reading. That story opens the log during the outage, but was not seen to fail without that part alone.
