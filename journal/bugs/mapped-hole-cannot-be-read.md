+++
status = "fixed"
+++

# On a full volume a mapped hole cannot be read

Found while making the fix that is named below.

## How it shows

It is the price of [faulting a store that would find no room](mapped-store-lost-on-full-volume.md). By reading, `sendfile` through such a handle fails too, and before Linux 6.6 so does its `read`.

## The cause

FUSE does not say whether a fault is a store, and a page that was read can be stored to later without a word.

## The fix

A hole's block is [only lent](../lending-blocks-to-holes.md). On a full volume it comes from the reserve, and when there is none the node takes back the blocks that were not stored to.

Once [stores have used that part of the reserve up](spent-reserve-fails-holes.md), the fault gives `SIGBUS`.

## The cost

That of [lending](../lending-blocks-to-holes.md#the-cost).

## The test

[`mapped-hole-cannot-be-read`](../../tests/bugs/wrong/mapped-hole-cannot-be-read.py) now reads more holes than the reserve has blocks. [`read-holes-keep-their-blocks`](../../tests/bugs/wrong/read-holes-keep-their-blocks.py) checks that they go back.
