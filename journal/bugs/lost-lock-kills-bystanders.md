+++
status = "open"
class = "false-errors"
issue = "**When a file lock is lost, all that its holder has started since taking it is killed**, whatever its user. So can be a process of the same user that cannot be examined, or has files in a ring or a socket. Hold no lock in a program that launches others."
no_test_yet = "`lost-lock-ends-its-holders` demands such a child's death. A test would need a child that provably has nothing to do with the lock, or a bystander whose look hangs."
+++

# A lost lock kills processes that never worked under it

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of the fixes for [a holder's child](holders-child-overwrites-next-holder.md), [an unexamined holder](unjudged-holder-goes-on.md) and [a ring's](ring-holder-outlives-lock.md). It breaks P262, which spares a child that has closed the descriptor. Release 0.5.0 does not have it.

## The cause

Nothing shows which children rely on a lock, and [doubt counts as holding](../finding-holders-exactly.md#doubt).

## What is left to try

A process in doubt could be stopped until it has been examined. Nothing is known for the children.
