+++
status = "open"
class = "lost-data"
issue = "**A store into a hole is dropped if the volume fills after its page was brought in.** The next sync through each open handle gives `ENOSPC`. Call `fallocate` first."
scripts = ["cached-hole-loses-store"]
+++

# A hole that was mapped while there was room has none set aside

## How it shows

It is what [the fix for a full volume](mapped-store-lost-on-full-volume.md) has left. Something takes all the room between a page's fault and its writeback.

## The cause

Room is set aside only while the volume is short of it.

## What was tried

Nothing more was built. Every fault could take blocks, and give back the unused ones as its pages leave, at two more commits for each tile. Or written-back pages could use part of the reserve, which is 80 GB on a volume of 40 TB.

## The test

[`cached-hole-loses-store`](../../tests/bugs/lost/cached-hole-loses-store.py) is expected to fail.
