+++
status = "open"
class = "two-holders"
issue = "**With no fence agent, a process of root's that has inherited a lost `flock` lives on while the look at it hangs.** Its own calls fail, but not its new children's. Take the lock in the process that does the work."
no_test_yet = "It needs the holder of `stuck-look-stalls-rejoin` to fork a writer while it is barred."
+++

# A process of root's that inherited a lost lock goes on while it cannot be examined

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for unexamined holders](unjudged-holder-goes-on.md) has left, and breaks P30 and P260.

## The cause

[Doubt does not count against root's processes](../finding-holders-exactly.md#doubt), since the machine's services are among them.

## What is left to try

Bar the descendants of a barred process too.
