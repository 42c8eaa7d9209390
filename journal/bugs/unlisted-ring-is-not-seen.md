+++
status = "open"
class = "wrong-data"
issue = "**Under `glockworks up`, a program can read old data through an io_uring that has no descriptor and no mapping,** if its node's three processes are killed together or root aborts the mount. End such programs."
races = ["unlisted-ring-is-not-seen"]
+++

# A dead mount's locks move while a ring that `/proc` does not show holds a file

## How it shows

Reading the code while fixing [the search for readers](overlay-reader-is-not-seen.md) found it. A program makes a ring in its own memory and with no descriptor, as Linux allows from 6.5, registers a file with it, and closes that.
Its node's three processes are killed together. Another node's write and `fsync` succeed, and the ring can still splice the old page. That breaks P3.

## The cause

`linux::readers` finds a ring by its descriptor or its mapping. Nothing in `/proc` shows one that has neither.
By reading, the same goes for a file that only the kernel holds, as for a loop device, and for one that moves between two processes during the search.

## What is left to try

Put another dead mount in this one's place, and take only the end of its [badge](new-container-waits-for-proof.md#the-fix) as proof. That is exact, but every working directory there, and each other namespace's copy of the mount, would hold the locks.

## The test

[`unlisted-ring-is-not-seen`](../../tests/bugs/lost/unlisted-ring-is-not-seen.py) is expected to fail where the kernel has such rings.
