+++
status = "fixed"
+++

# A node stopped whenever its supervisor died

## How it showed

After its supervisor was killed, a healthy node wrote everything back and left, and its programs got `ENOTCONN`.

## The cause

Without a [supervisor](../the-supervisor.md) nobody could empty the cache of a frozen daemon, and no other was started.

## The fix

A supervisor that is not covering holds nothing of its own, so the daemon starts another on the same board (`Link::replace_supervisor`), and goes on serving.
The old undertaker keeps watch until the new supervisor has an undertaker and has *taken office*. That is one word on the board, which an undertaker closes before it ends the mount.
So exactly one of them acts if the lease runs out meanwhile. A supervisor that dies before it has begun to watch is not replaced, so a broken one is not started without end.

## The test

`supervisor-is-not-replaced` in `tests/bugs/stuck` kills three in turn, and then has the fourth empty the cache.

## The cost

By reading: until the new supervisor has taken office, a lapse of the lease ends the mount. [A user can draw that time out](user-delays-supervisors-start.md).

## What is left

[A supervisor that dies while it covers](busy-supervisor-is-not-replaced.md).

## Attempts to break it

The event loop started the new process, [which a user could block](user-stalls-replacement.md). That is fixed.
In 18 rounds under load a supervisor was killed, and at most 50 ms later its daemon was killed, paused or stopped, its successor was killed, or the mount was forced off. In some it died during an outage of the store.
No page stayed cached, and no living daemon lost a write. By reading, a relieved undertaker ends loans only if the daemon or the connection has gone.
