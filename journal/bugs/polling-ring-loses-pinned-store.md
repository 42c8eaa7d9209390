+++
status = "fixed"
+++

# A ring that also polls loses a pinned store

Found by an independent tester of the fix for [unseen pins](unseen-pin-loses-store.md). That fix caused it: release 0.5.0 keeps the bytes.

## How it shows

A ring watches a pipe with a multishot poll. It then reads directly from another file system into a mapped frame. Meanwhile another node reads the frame, and the program stores to 15 MiB of it, on a node with a budget of 64 MiB.
The read and `msync` succeed, and another node still reads the old bytes two seconds later. There is no fault. That breaks P2 and P278.

| Build | The poll has fired | The bytes | `msync` | Runs |
|---|---|---|---|---|
| With the fix | Twice | Lost | 0 | 3 of 3 |
| With the fix | Once (`CONTROL=1`) | Kept | [Fails falsely](suspect-flood-fails-sync.md) | 3 of 3 |
| 0.5.0 | Twice | Kept | 0 | 3 of 3 |
| 0.5.0 | Once | Kept | 0 | 1 of 1 |

## The cause

`regions_in_use` in `crates/mount/src/callers/intents/pins.rs` takes a ring for idle if `SqHead` equals `CqTail`, and then ignores its queue, though the read's entry is there to see.
It is no passing coincidence. After one extra completion, the ring looks idle whenever exactly one request is under way, and at work whenever none is.
By reading, `IORING_OP_SEND_ZC` and `IORING_OP_MSG_RING` add completions too.

## The fix

The reads in every ring's queue are heeded again. The counts decide only whether a ring can hide another pin.

## The cost

None beyond release 0.5.0's. The finder's control also saw a false `EIO` from `msync`, which is [a busy ring in a flood](suspect-flood-fails-sync.md).

## The test

[`polling-ring-loses-pinned-store`](../../tests/bugs/lost/polling-ring-loses-pinned-store.py) showed it before the fix, and passes now.
