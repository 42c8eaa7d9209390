+++
status = "fixed"
+++

# One wrong read kept failing appends

A model found it, as a tester of 0.7.0.

## How it showed

The disk gave one wrong bit in a log's last block, once. Every later append on that node gave `EIO`, though `scrub` found nothing.

## The cause

The block was cached before it was checked, and stayed after it had failed.

## The fix

A transaction that ends in damaged data drops its file's cached blocks (`Storage::attempt`), so the next one asks the disk.

## The cost

One read for each write that meets damage.

## The test

[`one-misread-keeps-failing-appends`](../../tests/bugs/answers/one-misread-keeps-failing-appends.py) fails without the fix.
