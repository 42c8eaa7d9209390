+++
status = "fixed"
+++

# A master could vouch again for a fenced hard mount

This was found by reading, and was never run.

## The cause

If a member's record is damaged, its fencer took [the bridge's limit](../a-lease-that-masters-bridge.md) to be its own, and masters forget a revocation after that long. A soft mount's is 30 s, and a hard mount's 900.
So masters whose views were still old after 30 s could have renewed the lease of a node whose locks had moved.

## The fix

With no record, they remember it for the longest limit that may be set.

The fencer still waits only for its own limit if a master does not answer. That matters only if it reaches none of the node's vouchers, which was [already the exception](../a-lease-that-masters-bridge.md#the-rules) for a damaged record.

## The test

`a_member_whose_record_is_lost_is_refused_for_the_longest_bridge` checks the pure rule.
