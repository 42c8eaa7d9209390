# Commits can wait for good

**This bug is open.**

## How it shows

Commits can wait for good if nodes first mount after the store's own disk has filled. Heed the warning of `status`, and mount no new nodes then.

## The cause

Their journals are sparse and uncounted, so they come out of the store's reserve. This is by reading.

The background is in [Journals used up the store's reserve](full-store-journals-eat-reserve.md).

## What was tried

Room is now left for the journals of the nodes that have mounted.

## The test

None has been written yet. It needs the rig of `full-store-journals-eat-reserve`, with several nodes that mount late.
