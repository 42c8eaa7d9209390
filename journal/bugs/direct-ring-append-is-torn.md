+++
status = "fixed"
+++

# A long append through an `io_uring` was torn if its file had `O_DIRECT`

## How it showed

Beside another node's appends, 19 of 20 appends of 1,000 segments reported their full length, and had the other node's bytes between their pieces.

## The cause

The daemon [refuses a later piece](long-append-is-torn.md) that has lost a race, so that the call is short. But a ring first tries a write with `O_DIRECT` in a way that is not meant to block.
If that is short, `io_write` keeps the count and has the rest sent again, as a new append. Only a try that may block is final.

## The fix

The daemon keeps a hash of each such piece that it refuses (`session::long_appends`). If the same bytes come again, and no call of the program's begins with them, the kernel has sent them.
They are refused with `EBUSY`. That ends the tries, and the program is told how much was written before.

## The test

`tests/bugs/wrong/direct-ring-append-is-torn.py`.

## The cost

Such an append is now short if it races. By reading, each write with `O_DIRECT` is hashed while its file has such a hash, of which it keeps at most 256 until it is closed.
Also by reading, a program sees `EBUSY` once if the kernel did not try again, and it submits the rest itself and clears that entry at once.

## What is left

By reading, an append is [still torn](uncounted-append-is-torn.md) if its pieces cannot be counted, or if the refused piece begins with the same 4,096 bytes as the call.
