+++
status = "fixed"
+++

# A hole that was mapped while there was room has none set aside

Found while making the fix that is named below.

## How it shows

It is what [the fix for a full volume](mapped-store-lost-on-full-volume.md) has left. Something takes all the room between a page's fault and its writeback.

## The cause

Room was set aside only while the volume was short of it.

## The fix

[Every hole that is handed out writable is lent a block](../lending-blocks-to-holes.md), however much is free. That file has the options and the cost.

## The test

[`cached-hole-loses-store`](../../tests/bugs/lost/cached-hole-loses-store.py). It had two pages, which a reserve would have hidden. It now has 8 MiB, in a plain file and in a hot one.
An independent reader ran the form with two pages once more, and it passed.
