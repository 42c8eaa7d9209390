+++
status = "fixed"
+++

# An open file description's lock gave `EDEADLK`

## How it showed

Two descriptions waited for each other's locks while another thread was about to free one. One got `EDEADLK`. Linux looks for no deadlock among such locks.

## The cause

FUSE does not say which `fcntl` locks belong to a description, so the search for deadlocks covered them too.

## The fix

The daemon now [reads each caller's command](lock-from-end-two-holders.md), and tells the master whose wait it is (`records::Waiting`). A description's wait neither starts a search nor is followed by one.

## The test

[`description-lock-gives-edeadlk`](../../tests/bugs/wrong/description-lock-gives-edeadlk.py), and `a_cycle_with_a_description_in_it_is_no_deadlock` in the lock crate.

## The cost

The protocol has changed.
