+++
status = "fixed"
+++

# A holder that ended on the fault's own error left its child running

## How it showed

A trial of [the fix for a holder's children](holders-child-overwrites-next-holder.md) found it. The holder kept a log on the volume, and ended on its first `EIO` or `ENOTCONN`. Its child went on in 6 of 12 faults.

## The cause

Only the descendants of a process that still had the locked file were killed. We had thought of the parent as waiting, and of its own death as rare.

## The fix

The descendants of every listed taker die, whether or not it still has the file. After a fencing it is still there, since its close is held.
At a stop, at the daemon's death and while a node is out of touch, the tree of processes is first recorded, before calls begin to fail. A lock that ends during a stop stays listed.

## The cost

Where a lock is held, the last purge begins up to 200 ms later, within the lease. A holder that ends its lock just as its node fails still loses the children that it started under it.

## The test

[`failing-holder-leaves-child`](../../tests/bugs/lost/failing-holder-leaves-child.py) fails without the fix.
