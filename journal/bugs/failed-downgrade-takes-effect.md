+++
status = "fixed"
+++

# A failed change from a write lock to a read lock can take effect

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for failed waits](failed-wait-keeps-lock.md) has left. On a local disk a failed `fcntl` leaves the old lock, so the program may go on writing beside a reader (P30).

## The cause

Other nodes may have the range before the grant is undone.

## What is left to try

Report success once such a change has been sent, since the owner has at least a read lock either way.
