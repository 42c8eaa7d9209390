+++
topic = "store"
+++

# Hiding the store's restarts, and refusing one that went back in time

The options here were reasoned about, not measured. The tests named are in `crates/disk`.

## What a client keeps

A store that loses power forgets unflushed writes, and a flush after the reconnection would then
vouch for data that is gone. So clients keep writes and resend them.

**A queue of kept writes, resent in order** was the first idea. It is wrong in two ways. A node writes a
sector, overwrites it with a forced write, and hands the lock on, as it may; the first write is still in
the queue, and a restart puts it over the next holder's data. And NBD does not order requests in flight,
so the queue's order need not be the order in which overlapping writes took effect.

**Having the store order overlapping requests and replies** mends the second, but relies on something
that no other NBD server or SAN promises.

**Chosen: a map of the latest content of each sector** (2da4c45). The client never has two changes of one
sector in flight. A discard is content like any other, and a forced write removes what it overlaps. The
entries are disjoint, so they can be resent in any order, and nothing else goes until all are
acknowledged. See `a_kept_write_is_not_resent_over_the_next_holders_data`.

One node does read another's unflushed writes: the one that replays a dead node's journal. Nobody will
resend those, so a preempt also makes them durable.

## Telling an old copy

**A durable counter that clients remember** is not enough. If a fresh client reaches the restored copy
first and writes, the counter passes what the survivor remembers.

**Chosen: the counter, and the history of starts.** Each start has a random id and records where the one
before it ended, so a copy forks from the original as soon as it is started. The counter is the log's
position, which costs nothing and rides on every reply. The memory belongs to the process and not to
the handle, or a refused node would rejoin as a new incarnation and accept the same store. The first
refusal also makes the store turn everyone else away. See
`an_old_copy_is_refused_even_after_newcomers_have_written_to_it`.

## The test mode sits above the log

The store's log makes every earlier write durable along with a forced one, which would hide a file system
that forgot to flush its data before its journal. So the cache that the test mode loses is in front of
the log, and is kept per connection. The price is that killing the store does not test the log against
losing the page cache; `store/volume/tests.rs` does that by damaging the files directly.
