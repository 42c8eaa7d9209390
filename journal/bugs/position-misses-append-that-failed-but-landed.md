+++
status = "fixed"
+++

# An append's position missed one that had failed but landed

A model found it, as a tester of 0.7.0.

## How it showed

An append with `O_DSYNC` gave `EIO` in an outage, though its bytes stayed. The next one's position was short by those bytes. No other node had the file open.

## The cause

A write can fail after it has landed, while it waits for its commit or for readers. The kernel then keeps its old size. Only a failure on the way to a host was noted.

## The fix

**Every write that has landed and is not answered with success has the kernel's size reviewed.** One guard in `write_and_then` sees to that, for errors, dropped calls and refused replies alike. An append that the kernel has placed below that write's end is held to its offset, by [the rule for false ends](position-counts-failed-append.md).

It costs no event unless a write fails.

## The test

[`position-misses-append-that-failed-but-landed`](../../tests/bugs/wrong/position-misses-append-that-failed-but-landed.py).
