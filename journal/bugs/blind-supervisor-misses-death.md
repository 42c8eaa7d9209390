+++
status = "fixed"
+++

# A supervisor that could not read `/proc` missed its daemon's death

[Starting processes on a thread of their own](user-stalls-replacement.md) caused this bug.

## How it showed

It was found by reading. In the script, a daemon is killed while its supervisor has no descriptor to spare, and its socket stays open. The supervisor then held a `write` for 24.6 s, for a daemon that was dead.
The script pauses the undertaker, which would otherwise end the mount when the lease ran out.

## The cause

The kernel's signal also comes when the starting thread ends, so the supervisor looks whether the daemon is alive. [A process that cannot be looked at counts as alive](unreadable-thread-taken-for-ended.md), and no second signal came.

## The fix

After each signal, the supervisor looks every 50 ms until it gets an answer. It goes on with its other work meanwhile.

## The test

[`blind-supervisor-misses-death`](../../tests/bugs/stuck/blind-supervisor-misses-death.py).

## The cost

None.

## Attempts to break it

It was only read, and no fault was found. A signal that comes while the supervisor is looking is kept for the next look.
