+++
status = "open"
class = "hangs"
issue = "**A busy shared log can stall the farm after an outage of the store**, for 17 s in one run, and calls then give `EIO`. Mount with `hard`."
no_test_yet = "It was seen once, on 96 machines. A script would need a busy log with many readers, delayed links, and a store that is away for 6 s."
+++

# A shared log stalls after the store's return

## How it shows

A model saw it [on separate machines](../the-farm-on-separate-machines.md), at 1,000 tasks a second, after the store had lost its power for 6 s. For 17 s, 3,797 of 4,000 processes sat in the shared log's `open`, and an append ended every 0.4 s.
One node had 25 calls give `EIO`. No answer was wrong. Release 0.7.0 stalled for 8 s in its one run, so it is not known whether 0.8.0 is worse.

## The cause

It has not been traced. It ended in the second in which the masters cleared a node's mark for lagging.

## What was tried

Nothing yet.
