+++
status = "fixed"
+++

# A waiter could drop the state of an inode that had been locked since

## How it showed

By reading, and then in a test of the table. It has not been shown on a mount.

A node that is told of a directory's removal takes its open lock, with the inode's state in hand. Meanwhile somebody else finds that state unused and removes it, and a grant makes a new one.
The waiter then found its own state unused, and removed the entry: the new one. A demote that finds no state recalls nothing, and writes nothing back.

## The fix

Whoever waits with a state and no lock pins it in the table, and the table judges its own entry. A demote pins too, since its state is still unlocked if the call that asked for the lock was dropped.

To compare the two states before removing was the obvious fix, and only half of one. The open lock that the waiter had taken would have gone with its orphaned state, and the directory could be freed while in use.

## The test

`whoever_has_waited_with_a_state_does_not_drop_that_of_a_later_grant`, in `crates/fs/src/coherence/state.rs`.
