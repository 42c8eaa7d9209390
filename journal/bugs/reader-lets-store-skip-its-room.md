+++
status = "fixed"
+++

# A reader's pages let stores skip their room

## How it showed

An independent tester of the fix found it. On a full volume `cat` read a sparse file that a job had mapped. The job's stores then made no fault, and were dropped.

## The cause

[Room was set aside](mapped-store-lost-on-full-volume.md) only for fills through a handle that can be mapped writable. But all handles share the pages.

## The fix

It is set aside for every fill of such a file.

## The cost

[That reader now fails](mapped-hole-cannot-be-read.md), and the test of that no longer demands that it is spared.

## The test

[`reader-lets-store-skip-its-room`](../../tests/bugs/lost/reader-lets-store-skip-its-room.py), in which `cat` may now fail.
