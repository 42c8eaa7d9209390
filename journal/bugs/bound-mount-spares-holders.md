+++
status = "fixed"
+++

# A bind mount of the volume spared the holders of lost locks

## How it showed

A second reader found it. A folder of the volume was also bound elsewhere, as for a container or an export. The node was stopped and started again, or crashed and was unmounted first.
No holder of a lock was killed, and one overwrote what the next holder had synced.

## The cause

The list of locks names its mount by a device number, which Linux gives out again. So the next daemon skipped the list if that number was mounted anywhere but in its own place. The dead mount's own copy looked just the same.

## What was tried

To ask that mount whether it is dead needs a path to it, and hangs on a paused node. The time of a process's birth does not tell on which mount it opened a file. Neither was built.

## The fix

The guess is gone. The one who knows that a number has been given out again is the mount that gets it, so that empties the number's last list, through a second name in `/run`.
This also covers a node in another mount namespace that shares `/run`, which the guess could not see.

A file system of another kind empties nothing. Its users would have to have an inode open whose 64-bit number is on the list.

## The test

[`bound-mount-spares-holders`](../../tests/bugs/lost/bound-mount-spares-holders.py) showed it for both faults. A unit test gives one number to two mounts, since no script can choose a device's number.
