+++
status = "fixed"
+++

# A fencing hid the ends of files under a running `stat`

## How it showed

Nine programs called `stat` and `lseek` in loops while their nodes were fenced eight times. Twice one of them got a size of 2^62.

## The cause

A `stat` that has found the attributes cached reads the size a moment later, so the supervisor [lets 125 ms pass](stopped-node-gives-old-end.md) between dropping them and hiding the ends.
It skipped that wait when a daemon that still had its lease learnt that it was fenced.

## The fix

The wait is the same then (`cover` in `supervisor/src/lib.rs`). It ends in time, since a fencing always waits out the lease. The daemon joins again only once the hiding has begun.

## The test

`fencing-hides-end-at-once` in `tests/bugs/wrong` measures the wait, since the wrong size is too rare to test for.

## The cost

By reading: such a node joins again up to 125 ms later.

## What is left

A thread that stands still for longer [can still see the hidden end](hidden-end-is-seen.md).

## Attempts to break it

A second reading found a hang that the fix had made likelier. If a daemon asked for its mount back, and was fenced while the ends were still being hidden, the supervisor
handed the mount back and never reported the purge. So the node never joined again. The supervisor now answers every purge first. This was not seen on a real mount.
The test, `a_mount_is_not_handed_back_while_a_purge_is_unanswered`, gives the two orders the other way round, which needs no race.

The script itself showed the bug by chance, in 1 of 18 runs side by side. A trial that missed the hidden end left its asking process running, and that process then wrote its times
into the next trial's shared value, which had been given the same memory. With such a miss forced, the old script showed the bug, and the mended one did not. It still shows it on the code from before the fix.
