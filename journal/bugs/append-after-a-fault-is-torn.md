+++
status = "fixed"
+++

# A long append was torn after one that had ended early

## How it showed

An append of 768 segments ended after 256, since the rest of its buffer was missing. The same thread's next append of 768 reported its full length, with another node's append after its 512th byte.

## The cause

The daemon [counts a call's pieces](long-append-is-torn.md) against its length, and does not hear that a call has ended early. It took the next call of that length for the rest of the old one, and so took a later piece for a first.

## The fix

The kernel counts each thread's finished writes, as `syscw` in its `io` file in `/proc`. Two pieces belong to one call only if that count is the same.

## The test

`tests/bugs/wrong/append-after-a-fault-is-torn.py`.

## The cost

One more look at `/proc` for each piece of a call that has several.

## What is left

The kernel [does not count asynchronous writes](uncounted-append-is-torn.md).
