+++
status = "fixed"
+++

# Nodes that mounted on a full store used up its reserve

## How it showed

The store's own disk filled. Six more nodes then mounted, and overwrote and synced files that they had. The reserve ran out, and no commit went through any more.

## The cause

A journal is sparse, and takes up to 32 MiB of the host's disk on its first lap. [Room is left for the journals of members](full-store-journals-eat-reserve.md), but not of nodes that are yet to come.

## The fix

A node asks for the headroom as it mounts. If that does not cover every member's journal, it keeps to the first 512 KiB of each half of its own, says so in the header for the sake of replay, and logs a warning.
Refusing the mount would have been simpler, but after a restart of the farm nobody could then have deleted anything.

## The test

`tests/bugs/stuck/late-journals-eat-reserve.py`, and `a_short_ring_keeps_to_the_start_of_its_journal_and_is_replayed_across_its_end` in `crates/format/tests/format/journals.rs`.

## The cost

By reading: a mount makes one more request. A node with a short journal makes smaller commits and writes blocks in place sooner, as on the smallest volumes, until it mounts or joins again. The journal's header has one more field.

## What is left

Each such node still takes up to 1 MiB of the reserve, so [many of them can use up a small one](many-late-nodes-eat-reserve.md).

## Attempts to break it

A short ring is as long as those of the smallest volumes, so it had their [too low limit on a transaction](rot-in-last-record.md#attempts-to-break-it), which has been mended.
