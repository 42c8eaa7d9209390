+++
status = "open"
class = "false-errors"
issue = "**A write can give `ENOSPC` for a moment when the block store is on a small btrfs** that is about half full. Try again, or give the store more room."
no_test_yet = "The first fill of `snapshot-shares-stores-reserve` shows it now and then, if it is not tried again and ten copies run at once."
+++

# A store on a small btrfs refuses a write for a moment

## How it shows

A program writes and syncs 300 MiB, a MiB at a time, to a store on a btrfs of 700 MiB. A write gave `ENOSPC` in 2 of 10 runs side by side, and in 1 of 16 on release 0.6.0.

## The cause

It has not been traced. The guess is that btrfs frees the overwritten blocks of the store's log only at its next transaction, so the room that it reports dips under the store's reserve.
