+++
status = "fixed"
+++

# Another member's message could abort a node

## How it showed

In the simulator, hosts gave made-up answers of the right kind. Callers failed on arithmetic that overflowed, for a layout's pages and blocks and for an append's offset.
By reading, a view with too few shards, passed on by one member, would have ended every node that it reached.

## The cause

A host [vetted what it was asked](../errors-that-outlasted-their-cause.md), but nobody vetted answers, announcements or views.

## The fix

- `Work::admits` says whether a sound host could have given an answer: its kind, its lengths, its inodes and blocks, and that a listing moves on. Any other is treated as no answer,
  so the caller becomes the host and does the work itself.
- An announcement that names no inode of the volume, or an impossible name or size, is refused.
- A view, or a change to one, is refused if it has the wrong number of shards, a shard without a serving master, or a lease of over an hour. A master ignores it, and a member joins again.

## The test

`no_answer_from_a_host_aborts_a_member` in the simulator, and `a_view_that_no_master_would_write_is_refused` in `cluster::view`. No test makes up announcements.

## The cost

One pass over each answer. No format or protocol has changed.

## What is left

A possible but false answer is believed, as a member's writes to the disk are. The test runs beneath the mount, so what the mount makes of such answers has not been tried.

## Attempts to break it

Each kind of answer was compared with the code that makes it. One honest answer was refused: a listing with names that share a hash, which can be longer than was asked for, and of which only the last moves on.
By reading, that cost 2 s, a handoff and a false error in the log. It is now admitted (`a_listing_may_hold_names_that_share_a_hash_but_must_move_on`).

A second look, by reading only, found no loop or loss: a listing must still end past the position that was asked for. Only the size of a message now bounds its length.
