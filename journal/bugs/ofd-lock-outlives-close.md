+++
status = "fixed"
+++

# A lock that outlived its close when a node was slow

## How it showed

A lock that had ended with a `close` was still held after that had returned, if the store or the holder's node was away for a second or two.

## The cause

[Before a lock is refused](../locks-that-end-with-a-close.md), its holder's node deals with its closes. Two timers cut that short. The holder waited only 250 ms for the reads ahead that
hold a `RELEASE` back, and not at all for writeback, which does the same. The asker waited only 2 s, and not at all if its connection broke.

## The fix

Both timers are gone. `cache::closes` waits for the very reads and writebacks that the file had when it was asked. The asker waits until the holder has answered or
has left the cluster, and gives `ENOLCK` if its call runs out of time first.

## The test

`tests/bugs/lost/ofd-lock-outlives-close.py`, `a_lock_is_free_after_its_close_however_long_its_node_takes_to_say_so` in the real tests, and
`only_the_files_earlier_transfers_are_waited_for`.

## The cost

By reading: a refusal takes one more request through the holder's mount. A call that asked not to wait for a lock, an `F_GETLK` or an open that may give `ETXTBSY`
now waits while the holder's node is failing, until that has been fenced. It also waits for that node's reads of the file, and so for an outage of the store.

## Attempts to break it

With the holder's daemon frozen, `flock`, `F_SETLK`, `F_GETLK` and `execve` on another node each waited 4.7 s, for its fencing, and gave no error but the refusal.
