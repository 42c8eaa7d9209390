+++
status = "fixed"
+++

# On Ceph, fast overwrites make their node's new data wait and give `EIO`

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

On Ceph, with a pool that is nearly empty and no fault, one program keeps rewriting a file of 32 MiB in place. Another program on its node writes a new file. Its write waits for 25 s and gives EIO.
Right: the write succeeds. This breaks P37 (with no fault, only errors that a local file system could give) and P223 (a writer pauses only near the end, and for up to 10 s).
The cause is `Space::answer` and `has_used_its_part` in crates/ceph/src/space.rs. `headroom` gives no answer while the handle's writes of the last 10 s, times the number of nodes, are over half of the room.
`Link::submit` counts overwrites too, but they never ask for the headroom, so nothing slows them and the wait has no end. With CONTROL=1 the rewriting is done on another node.

## The fix

The handle counts nothing. The node passes what it has spent of its shares, which is only new room. Whoever waits for the answer can spend no more, so the wait ends.

Bounding the wait at 10 s was the other way. It would have left such pauses on an empty pool.

## The cost

None is known. The script's longest write took 0.3 s.

## The test

[`ceph-overwriter-starves-new-data`](../../tests/bugs/stuck/ceph-overwriter-starves-new-data.py) showed it on release 0.5.0, and passes now.
