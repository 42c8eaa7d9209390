+++
status = "fixed"
+++

# A failed change from a write lock to a read lock can take effect

## How it showed

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for failed waits](failed-wait-keeps-lock.md) has left. On a local disk a failed `fcntl` leaves the old lock, so the program may go on writing beside a reader (P30).

## The cause

The node lowered the lock as soon as the master had granted the read lock, and the call could fail after that. Other nodes might have the range by then, so it could not be undone.

## The fix

A grant only raises (`lock::client::provisional`). The write lock is lowered once the kernel has taken the reply, so a call that fails has changed nothing.

To report success once the change had been sent was the other option. It cannot work if the supervisor has already failed the call.

## The cost

The master hears of the change just after the call returns. Nobody is refused for that, since a refusal first asks the holder's node for the unlocks that are due. The call itself takes one round trip less.

## The test

The unit test `an_undo_restores_what_was_held_but_raises_nothing` had recorded the bug as the right outcome, and now demands that the write lock stays. `a_write_lock_is_lowered_only_once_its_owner_has_heard` covers other threads' calls.
An independent reader had a grant lower the lock at once again, and both tests then failed.
The bug was never shown on a real mount. There, with the fix, a read lock that followed such a change at once was granted 2,100 times of 2,100.
