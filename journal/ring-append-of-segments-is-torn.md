# An append of over 256 segments through an `io_uring` is torn

**This bug is open.**

## How it shows

An append through an `io_uring` and a handle with `O_APPEND` is torn by other nodes' appends, if it has over 256 segments and those of one piece come to under 1,016 KiB.

## The cause

[Long appends](long-append-is-torn.md) are kept together by counting their pieces, which needs the call's length. A ring's list of segments may be used again once it has been submitted,
so only a piece's own size shows that more may follow, and 256 segments can be as little as 256 bytes.

## What was tried

Nothing beyond that fix. Taking every such piece for unfinished would end it, but would give `EAGAIN` to ordinary appends through a ring whenever they race.

## The test

[`ring-append-of-segments-is-torn`](../tests/bugs/wrong/ring-append-of-segments-is-torn.py) is expected to fail.
