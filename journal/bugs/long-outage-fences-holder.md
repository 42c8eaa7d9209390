+++
status = "fixed"
+++

# A store outage of ten minutes fenced a node

## How it showed

One node wrote a file, the store was killed, and another node asked for the file. After 606 s the writer was fenced, and lost its unsynced data.

## The cause

A holder's excuses have limits, counted from the callback: ten minutes for the disk, and one minute for all others. They ran on while the disk answered nobody.
So an outage of over a minute also left a holder with no excuse for a long write-back afterwards.

## The fix

A master's patience with callbacks stands still while every member that it hears is waiting for the disk (`Evidence::is_disk_away`).

The store's unit is also restarted after 0.1 s instead of 1 s. An outage of about 1.5 s makes every node empty its caches, and the pause used up most of that.

## The test

`an_outage_of_any_length_gets_no_holder_fenced` in the simulator.

## The cost

By reading: a node that hangs during an outage is fenced only after it.

## What is left

A store that takes longer to start still empties every cache. A node cannot tell that from a cut in its own link, so it must drop its pages before its lease ends.
A disk that renews leases but completes no flush is [another case](stalled-flushes-fence-holder.md).

## Attempts to break it

It was only read. One node cannot stop the masters' patience by itself, since it stands still only while no member at all renews its lease.
