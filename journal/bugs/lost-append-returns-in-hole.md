+++
status = "fixed"
+++

# An append that a crash had undone came back when its file grew

## How it showed

An independent tester of the core found it by reading, and then showed it in three of three runs.
A file had space set aside past its end, and was appended to while the volume was full. Later its node crashed during another append, which was rightly lost.
Another node then made the file longer, and the new part had that append's bytes in place of zeros.

## The cause

On a full volume there may be no room to split an unwritten extent, so all of it is zeroed and marked as written (`data::unwritten`). That leaves written blocks past the file's end.
An append goes into those before its record is durable, and so a crash can leave its bytes there. Growth cleared only the block in which the file ended.

## The fix

A truncate, an allocation or a write that skips pages first zeroes the written blocks among them (`require_zeros_up_to`). That needs no room, so it works on a full volume too.

## The test

[`lost-append-returns-in-hole`](../../tests/bugs/wrong/lost-append-returns-in-hole.py) grows the file in all three ways. Without the fix, 61,440 of the added bytes were not zero.

## The cost

Growth that skips pages now scans their extents, and writes zeros only in a file with that history. This was not measured. The disk format is the same.
