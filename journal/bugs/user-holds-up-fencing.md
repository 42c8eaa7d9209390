+++
status = "fixed"
+++

# The wait for a dead node's purge could keep its locks for good

[That wait](slow-purge-stale-mapping.md) caused this bug.

## How it showed

A user with no rights took every free UDP port on the node that was to fence another. The fencing stayed at the step `lease`, and logged `recovery failed` once a second.

And with a purge slowed down to one file a second, a fencing was still at that step after 71 s. Another node's write had failed three times by then.

## The cause

A failure to open the socket was tried again without end, as a failed replay is. And the wait had no limit, so a machine that had already failed decided how long the farm stood still.

## The fix

A node that finds no free port [asks from one that it already has](user-skips-wait-for-purge.md). The wait ends after 40 s (`LONGEST_PURGE`), so that the farm works again within a minute. That is logged as `cannot wait for its pages to go`.

## The test

`user-holds-up-fencing` in `tests/bugs/stuck`, and `an_endless_purge_does_not_hold_the_locks_for_good` in `cluster/src/sentry.rs`. With the slowed purge, the other node's write now succeeds after 45 s.

## The cost

After those 40 s the fenced machine's mappings can [show old data until its purge ends](big-cache-stale-mapping.md), as they could before there was a wait. A purge of 8 GB takes about 4 s.

## Attempts to break it

By reading only, and no hang was found. The locks still wait for the lease. But the first fix let a user who took every port [skip the wait at will](user-skips-wait-for-purge.md).
