+++
status = "open"
class = "lost-data"
issue = "**On a full volume, a store into a hole gives no `SIGBUS` and is dropped, if a reader on that node has brought its page in.** Call `fallocate` first."
scripts = ["reader-lets-store-skip-its-room"]
+++

# A reader's page lets a store into a hole go without room

Found by an independent tester of the fix for [stores on a full volume](mapped-store-lost-on-full-volume.md).

## How it shows

The volume has been full for 8 s. A job maps a sparse file, and `cat` reads it on the same node. The job fills 2 MiB and ends with 0, and none of it is kept. A read-only mapping does the same as `cat`.

It showed in 3 of 3 runs, and without the reader the job got `SIGBUS`. It takes no fault, and breaks P19 and the rule that such a store has room or faults. Release 0.5.0 has it too.
Unlike [the known remainder](cached-hole-loses-store.md), the volume was full before the pages came.

## The cause

`fill` in `crates/mount/src/pages/requests.rs` calls `set_room_aside` only if the asking handle `can_map`. But all handles share the pages, which are handed out as writable, and the mapper's store then sends no request.

## What is left to try

Set room aside for each fill that is writable. If a reader's finds none, its page must not stay where a mapper can store to it: while room is short and the file can be mapped, open new readers for direct reads, and recall what older ones bring in.

## What was tried

d8cefd58 set room aside for every fill of a file that can be mapped. The job then got `SIGBUS`, but `cat` got `ENOSPC`, which the simulator's model refuses too. So it was undone.

## The test

[`reader-lets-store-skip-its-room`](../../tests/bugs/lost/reader-lets-store-skip-its-room.py) is expected to fail.
