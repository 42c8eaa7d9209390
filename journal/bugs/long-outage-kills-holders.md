+++
status = "fixed"
+++

# An outage of every server kills programs whose locks were never lost

## How it showed

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [killing an absent node's holders](holder-outlives-absent-node.md), and release 0.5.0 does not have it. The reboot of a farm's only server is enough. P82 says that nothing is lost while the disk answers nobody, and P262 that nobody else is killed.
A script then showed it, with the store and the masters paused.

## The cause

A node cannot tell a cut from the loss of every server, and killed its holders after 25 s of either.

## The fix

[The kill is now part of the proof](cut-off-holder-dies-late.md) that locks wait for. So a node whose locks cannot move without proof has no timer.
The timer stays only where they can: before the view has level 15, or if the proof file could not be made in `/run`.

A holder can now end on the outage's errors long before its node is fenced. So the supervisor records the tree of processes just before it first fails a call, and keeps it until the lapse is over.
A process that is younger than that record has only reused a number, and is not taken for the one in it.

## The cost

The first error of a lapse comes up to 1 s later where a lock is held. If an operator says that a machine is off while it is only cut off, its holders live until it hears from the farm again.

## The tests

[`long-outage-kills-holders`](../../tests/bugs/wrong/long-outage-kills-holders.py) and [`outage-orphans-holders-child`](../../tests/bugs/lost/outage-orphans-holders-child.py) fail without the fix.
