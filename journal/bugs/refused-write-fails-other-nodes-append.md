+++
status = "fixed"
+++

# One `EDQUOT` failed the next append on every other node

A model found it, as a tester of 0.7.0.

## How it showed

After a quota had refused one append, the next on each node that had the log open waited 16 s and gave `EIO`.

## The cause

A change is tried, its size is told to the watchers, and it is then made. The trial never reached the quota, which is judged as a transaction ends. So a size was told that could not come true.

## The fix

The trial judges the quota too, on a host and under the exclusive lock, so such a size is told to nobody. One that is refused only afterwards [is taken back](append-after-enospc-waits.md).

It costs no event, since the allowance that the trial draws is the one that the change needs.

## The test

[`refused-write-fails-other-nodes-append`](../../tests/bugs/answers/refused-write-fails-other-nodes-append.py) tries a cold log and a hot one.
