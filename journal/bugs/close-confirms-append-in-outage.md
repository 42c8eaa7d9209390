+++
status = "fixed"
+++

# Appends were answered early by a host that had lost its disk

A model found it, as a tester of 0.7.0.

## How it showed

Two nodes lost their path to the disk. For seconds, `echo done >>log` there gave 0 at once. Both were then fenced, and the lines were gone.

## The cause

A `close` of a hot log waits for nothing, since its appends commit within half a second. But the host answered early however long ago it had last reached the disk.

## The fix

**A host answers early only within half a second of sending a commit that the disk has taken.** Any other append waits for its own commit, which renews that trust.
So an outage confirms nothing after its first half second. The lines of that half second are still lost if their node and the host are both fenced before the disk is back, and the next sync then fails.

## The cost

No event, since such an append would have had its commit 400 ms later. The first append after half a second with no commit on the host waits for the disk.
[The options](../what-close-and-appends-confirm.md#early-answers) include one with no such half second.

## The tests

[`close-confirms-append-in-outage`](../../tests/bugs/lost/close-confirms-append-in-outage.py), and `tails::a_host_that_has_lost_its_disk_answers_no_append_that_its_crash_would_lose` in the simulator.
