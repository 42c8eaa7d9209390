+++
status = "open"
class = "two-holders"
issue = "**A `flock` on a directory holds only within one node if it was opened with both `O_DIRECTORY` and `O_NONBLOCK`,** as `opendir` does. So does one that is first asked for after the node has failed. Open the directory without `O_NONBLOCK`, as `flock(1)` does, or lock a file in it."
scripts = ["listing-handle-lock-two-holders"]
+++

# A `flock` through a listing's descriptor holds only within one node

It is what [the turns](../locks-on-directories.md#what-is-built) leave of [`directory-lock-two-holders`](directory-lock-two-holders.md).

## How it shows

Programs on two nodes each call `flock` on `dirfd(opendir(...))`, and both get the lock.

## The case for a limit

The kernel grants the lock with no request, so whatever is to refuse it must be in place before the open returns. And nothing tells an `opendir` that will lock from one that will list.
So either every listing pays for a guard and a call to a master, or none does.

044e067d had every listing pay, and the present code does if one condition in `open_directory` is taken out. [A listing then takes several times as long](../locks-on-directories.md#the-cost), and needs a master's answer even when it is cached.
Listings would also move the turn, so that `ls` on one node made `flock -n` fail on another. If they did not, as in 044e067d, such a descriptor's `LOCK_NB` would always fail, even on a farm of one node.

A node that has failed has the same gap. Its holders and waiters are killed, but a program that only had the directory open may ask afterwards. Until the node has heard of its fencing, or once its daemon and supervisor have gone, no guard is there.
Such a program can do nothing through that mount, and is killed before it serves again. To kill every program that has a directory open would end P46.

## Why it is open

[A check of that argument](../checking-the-verdicts.md), by a model and by reading, found it short of a proof.
A fix exists, and was built. Its price is a listing of about 360 µs in place of 140, and `EAGAIN` for some free locks. That breaks none of the brief's promises, and the main job opens no directory.

**Next:** guard every open, but let a listing neither ask a master nor move the turn. A call that waits already gets the turn once it shows in `/proc/locks`. `LOCK_NB` then gives `EAGAIN`, which is a clear error, unless the node has the turn.
The gap on a failed node needs a verdict of its own.

## The test

[`listing-handle-lock-two-holders`](../../tests/bugs/lost/listing-handle-lock-two-holders.py) is expected to fail.
