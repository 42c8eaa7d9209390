+++
status = "open"
class = "hangs"
issue = "**A wait of 10.9 s, 270 broken connections, an abort of the store and a soak that did not end were each seen once** under heavy load. No way round is known."
cannot_show = "Each was seen once, in long runs that filled a whole machine. None came again in the short runs that the journal file lists."
+++

# A wait of 10.9 s, 270 broken connections, an abort of the store and a soak that did not end were each seen once

## How it shows

A wait of 10.9 s, 270 broken connections, an abort of the store and a soak that did not end were each seen once under heavy load. No way round is known.
An independent tester also saw `down` [return once while an undertaker was still running](../promise-checks.md#at-44210d2), on an overloaded machine.

## The cause

None is traced. They are recorded in [carrying the peak](../carrying-the-peak.md), [a thousand nodes](../a-thousand-nodes.md) and [changes to tests](../changes-to-tests.md#failures-that-were-not-explained).

## What was tried

Nothing has been traced. In 61 runs of [the outside recorder](../promise-checks.md), with up to nine nodes on four shared cores, no call without a fault took over 1 s, no daemon ended by itself, and every run ended.
Those runs do not count broken connections. A render of 800 processes on 32 nodes and four cores had no error either.

## The test

There is none. Each was seen once, in a long run that filled a whole machine, and the short runs above did not bring any back.
