+++
status = "fixed"
+++

# A holder that could not be examined went on

## How it showed

An independent review found it by reading. If the look at a holder hung, the node served without it. Its own changes were refused, but not those of a child that it forked then, nor its stores to a cached page.
If the look failed, as for want of memory, it was taken for innocent.

## The cause

An unreadable `maps` or `fdinfo` counted as no use of the file, and nobody was killed unseen.

## The fix

A look that fails is tried again, and counts as one that hangs. [After a second, doubt counts as holding](../finding-holders-exactly.md#doubt).

## The cost

A process of the same user that holds nothing can be killed if it cannot be examined. One of root's that did not take the lock is only barred, as before, since the machine's services are root's. The node then has no proof, so a fence agent cuts its power.

That left [the children of a process of root's](unexamined-root-heir-goes-on.md), which has since been fixed.

## The test

[`unjudged-holder-goes-on`](../../tests/bugs/lost/unjudged-holder-goes-on.py) fails without the fix. In [`stuck-look-stalls-rejoin`](../../tests/bugs/stuck/stuck-look-stalls-rejoin.py) both processes are now root's, and the holder has only inherited the lock, so that they are still barred and judged late.
