+++
status = "fixed"
+++

# A `status` that is stalled blames a sound cluster

## How it shows

`glockworks status` gets no processor for 3 s, as on a busy machine. It then says that the store does not answer, or that the cluster is not running.
That failed `configuration-under-users-folder` in 4 of 33 overloaded runs, and 28 more scripts call `status`. It is probably the untraced failure of `certify-signs-stand-in-address`.

## The cause

Every wait for an answer goes by the plain clock, and so counts the time in which the command could not listen.

## The fix

`status` watches for its own stalls with the clock that masters use (`inspect::stalls`). If it has found a problem and stood still for over 300 ms, it asks again. After four such tries it says that the machine is too busy, and blames nobody.

## What else was considered

- Giving each of the command's timeouts that clock. There are seven, and four more lie in `net` and the client of etcd, which daemons share. One that was missed would bring the bug back.
- Stopping the runtime's clock during a stall. That puts a branch into every daemon's `now`, and a lease must never use such a clock.

## The test

[`stalled-status-blames-cluster`](../../tests/bugs/wrong/stalled-status-blames-cluster.py) shows it on release 0.6.0.
