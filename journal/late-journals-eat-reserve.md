# Commits can wait for good

**This bug is open.**

## How it shows

Commits can wait for good if nodes first mount after the store's own disk has filled. Heed the warning of `status`, and mount no new nodes then.

## The cause

Their journals are sparse and uncounted, so they come out of the store's reserve.

The background is in [Journals used up the store's reserve](full-store-journals-eat-reserve.md).

## What was tried

Room is now left for the journals of the nodes that have mounted.

## The test

[`late-journals-eat-reserve`](../tests/bugs/stuck/late-journals-eat-reserve.py) is expected to fail, though it may pass by chance. Six nodes mount after the disk has filled. The reserve is used up, and no `fsync` returns for 5 s.
