+++
status = "fixed"
+++

# A process of root's that inherited a lost lock goes on while it cannot be examined

## How it showed

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for unexamined holders](unjudged-holder-goes-on.md) has left, and breaks P30 and P260.

## The cause

[Doubt does not count against root's processes](../finding-holders-exactly.md#doubt), since the machine's services are among them.

## The fix

While a process that may hold a lost lock has not been examined, the opens and changes of all its descendants fail too. Each such call follows its caller's parents up.
That needs a lost lock of root's whose description has outlasted its known holders, so one that is not examined for lost stores alone bars nobody else.

## The cost

If that process is an innocent service, its jobs get `EIO` until it has been seen. It still lives until then, and a child that [detaches itself](detached-job-outlives-lock.md) escapes.

## The test

[`unexamined-root-heir-goes-on`](../../tests/bugs/lost/unexamined-root-heir-goes-on.py) fails without the fix.
