# A long append is torn after one that ended early

**This bug is open.**

## How it shows

An append of 768 segments ended after 256, since the rest of its buffer was missing. The same thread's next append of 768 reported its full length, with another node's append after its 512th byte.

By reading, the same follows a piece that is refused for lack of memory, or that is written and then fails to sync. The next append's first piece can also give `EAGAIN` if it races.

## The cause

The daemon [counts a call's pieces](long-append-is-torn.md) against its length, and does not hear that a call has ended early. It takes the next call of that length for the rest of the old one, and so takes a later piece for a first.

## What was tried

Nothing has been built. The count of a thread's finished writes, `syscw` in its `io` file in `/proc`, would tell one call from the next, at the price of another look for each piece.

## The test

[`append-after-a-fault-is-torn`](../tests/bugs/wrong/append-after-a-fault-is-torn.py) is expected to fail.
