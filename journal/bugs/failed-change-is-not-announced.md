+++
status = "fixed"
+++

# A `chown` or truncate that failed late was not announced

## How it showed

By reading, and then in the simulator. On a machine [that commits every change before it answers](syncfs-without-loop-device.md), a `chown` ran out of time in its commit and took effect all the same.
Other nodes' kernels kept the old owner, and went on refusing the new one's `fchmod`. A truncate's watchers were not told either. On any machine, the same went for a call that ran out of time while it was telling them.

## The cause

The announcement was the call's last step, and ended with the call. Also, a node that heard of a new owner during an outage tried only once to give it to its kernel.

## The fix

From the moment of the change, the call carries the duty to announce it. If the call is dropped, a task of the node takes that over. A node that cannot give its kernel the new owner tries again each second.

## The test

`a_chown_that_fails_in_its_commit_is_announced_all_the_same` in the simulator's scripts. No test covers the truncate, which goes the same way.

## The cost

None that is known.

## What is left

By reading, nobody is told if the node itself fails between its commit and its announcement. Other kernels then [refuse the new owner](chown-refuses-both-owners.md) until they next ask for the inode's attributes.
