+++
status = "fixed"
+++

# A punch could not mend a damaged last block

A model found it, as a tester of 0.7.0.

## How it showed

A punch of just the bytes that `scrub` had named gave `EIO`, and so did a zeroing of the whole file.

## The cause

A write first asked whether it kept any of the block. A punch did not, and checked the block anyway.

## The fix

Both now use [one function](mended-sector-blesses-its-neighbour.md), which reads nothing if nothing is kept.

## The cost

None. Such a punch saves a read.

## The test

[`punch-cannot-mend-last-block`](../../tests/bugs/answers/punch-cannot-mend-last-block.py) fails without the fix.
