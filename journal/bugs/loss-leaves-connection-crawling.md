+++
status = "fixed"
+++

# A healthy node was fenced six seconds after the store's link had stopped losing packets

## How it showed

`bad-store-link-fences-farm` failed now and then. With 28% of the store's large packets lost for 10 s, twice, a node was fenced in 2 runs of 10. So it was with the code from before [the data's connection was graded](slow-data-connection-is-kept.md), which had been suspected.

## The cause

The host's congestion control was BBR. It can take heavy loss for a policer, and then keeps to the rate that got through for 48 round trips (`bbr_lt_bw_sampling` in Linux).
`ss` showed single connections to the store paced at 16 to 36 kbit/s, 4.5 s after the loss had ended. Probes and renewals queue on such a connection, so its node stayed bad until the others' convalescence was over, and then stood out.

## The fix

At each probe, both ends look at their connection's pace. If that is under 64 KiB a second, and under one packet in a round trip, they start its congestion control afresh (`Meter::end_crawl`).

## The test

`tests/bugs/stuck/bad-store-link-fences-farm.py`, which showed it in one run of four. Nothing makes BBR do this every time, so there is no test that always fails without the fix.
With the loss of 28%, no connection crawled and nobody was fenced in 14 runs with the fix, nor in 22 longer ones with the same cure in a preloaded library.

## The cost

By reading: one more system call at each end of a probe. A real policer that is as strict as that is tried again and again.

## What is left

Connections to masters and between nodes are not looked at. No fault has been seen to leave one crawling.
