+++
status = "fixed"
+++

# A reader's page lets a store into a hole go without room

Found by an independent tester of the fix for [stores on a full volume](mapped-store-lost-on-full-volume.md).

## How it shows

The volume has been full for 8 s. A job maps a sparse file, and `cat` reads it on the same node. The job fills 2 MiB and ends with 0, and none of it is kept. A read-only mapping does the same as `cat`.

It showed in 3 of 3 runs, and without the reader the job got `SIGBUS`. It takes no fault, and breaks P19 and the rule that such a store has room or faults. Release 0.5.0 has it too.
Unlike [the known remainder](cached-hole-loses-store.md), the volume was full before the pages came.

## The cause

A fill set room aside only if the asking handle could be mapped writable. But all handles share the pages, and the mapper's store then sends no request.

## The fix

[Every hole that is handed out writable is lent a block](../lending-blocks-to-holes.md), whoever asked for it.

d8cefd58 had tried that without the reserve. The job then got `SIGBUS`, but `cat` got `ENOSPC`, so it was undone.

A reader's page with no room, once stores had used the reserve up, was [fixed later](spent-reserve-fails-holes.md).

## The cost

That of [lending](../lending-blocks-to-holes.md#the-cost).

## The test

[`reader-lets-store-skip-its-room`](../../tests/bugs/lost/reader-lets-store-skip-its-room.py).
