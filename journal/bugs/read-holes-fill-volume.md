+++
status = "fixed"
+++

# Readers of holes took the room that writers needed

An independent tester of [the loans](../lending-blocks-to-holes.md) found it. It was never released.

## How it showed

A fifth of the volume was free. Programs on four nodes only read the holes of files that were open with `O_RDWR`, and a fifth node's write gave `ENOSPC`. That breaks P52.

## The cause

Each node could lend a sixteenth of the volume, however little was free.

## The fix

A node with over 16 MiB of loans calls them in if they exceed its part of a quarter of the free room. It checks at each fault, and twice a second.

Still open: [smaller loans](small-loans-refuse-write.md).

## The cost

A mapper whose loans were called in faults again, and gets `SIGBUS` if the volume has filled meanwhile.

## The test

[`loans-leave-room`](../../tests/bugs/wrong/loans-leave-room.py). The tester's own script passed in 3 runs of 3. But it needs all but 16 MiB of what the smaller loans leave, and at once, so it is a race of that bug.
