+++
status = "fixed"
+++

# A `flock` through a listing's descriptor held only within one node

It is what [the turns](../locks-on-directories.md#what-is-built) left of [`directory-lock-two-holders`](directory-lock-two-holders.md).

## How it showed

Programs on two nodes each called `flock` on `dirfd(opendir(...))`, and both got the lock.

## The cause

The kernel grants the lock with no request, so whatever is to refuse it must be in place before the open returns. Nothing tells an `opendir` that will lock from one that will list, and listings were left out for their speed.
We called that a limit, until [a check of the argument](../checking-the-verdicts.md) found only a cost in it.

## The fix

Every open is guarded. A listing takes the turn only if it is free, waits at most 250 ms for a master, and offers the turn at once when another node asks.

| Option | Why not |
|---|---|
| Treat a listing as any other open | `ls` on one node would take the turn from another, and fail its `flock -n`. Each listing would wait 2 s for a master that is away |
| Guard a listing, and ask no master | `LOCK_NB` straight after `opendir` would always fail, even on a farm of one node |

Neither was built.

## The cost

At first every open brought its guard. Now **a guard is opened only when the turn is elsewhere**, so a listing pays one call to a master, and an unlock that it does not wait for.
That had been [rejected](../locks-on-directories.md#what-is-built), since a fenced node can open nothing until it serves again. It now [holds programs' calls](directory-lock-after-a-fencing.md) until it has.

Two runs each, alternately with the old code, of a `quick` build on three cores of a crowded machine.

| | Old | A guard for each open | Old, later | A guard only when needed |
|---|---|---|---|---|
| A cached listing of ten names, median in µs | 76, 213 | 528, 574 | 95, 87 | 167, 155 |
| `find` over 10,000 empty directories, in s | 1.6, 3.3 | 8.8, 11.2 | 1.7, 1.3 | 3.3, 3.0 |

A guard also outlasts its program's `close`, so the unmount helper could take the file system to be still in use. The helper's own open now goes unheard by the node.

The main job lists nothing.

## A node that has failed

Its holders and waiters are killed. But a program that only had the directory open may ask afterwards, and no guard is there until the node has heard of its fencing, or once its daemon has died.
Such a program can do nothing through that mount, and is killed before the node serves again. A dead mount of ext4 or XFS grants that lock too, while its disk is mounted elsewhere.

## The tests

[`listing-handle-lock-two-holders`](../../tests/bugs/lost/listing-handle-lock-two-holders.py), and [`dead-mount-grants-directory-lock`](../../tests/bugs/lost/dead-mount-grants-directory-lock.py), which gets the same answers from all three.
The first now also demands that one lock is granted, and that an open listing keeps no free lock from another node.
