+++
status = "fixed"
+++

# A fenced node's locks moved while its kernel was still dropping pages

## How it showed

A node had 8 GB mapped by 84 programs, and its daemon was killed, or cut off from the masters. Mappings and `sendfile` showed old data for seconds after another node's fsynced write.

## The cause

Its locks moved by the clock. The purge has 250 ms before the lease ends, and needed about 4 s.

## The fix

After the lease, the node that does the fencing asks the fenced machine's *sentry* whether pages are still being dropped, and waits while they are, for up to 40 s (`cluster/src/sentry.rs`).
The sentry is a thread in the supervisor and in the undertaker, so it outlives the daemon. It answers datagrams on a port that is in the view, with two secrets that keep strangers from asking or answering.

## The test

`slow-purge-stale-mapping` in `tests/bugs/lost` slows each notification down. `big-cache-stale-mapping` also stopped showing, in its one run with only the masters cut off.

## The cost

A failover waits for the purge, so one with a very large cache can take more than 10 s. By reading, any other takes 10 ms longer, or 200 ms if the machine does not answer.
Nodes must be able to send each other UDP. A member's entry in the view has a new field.

## What is left

[A machine that cannot be heard, or whose purge takes over 40 s](big-cache-stale-mapping.md).

## Attempts to break it

Two succeeded, and are fixed: [the wait could hold a dead node's locks for good](user-holds-up-fencing.md).

The rest is by reading. To say "still dropping" or "done" takes the second secret, which only the sentry sends. A user who takes the port of a sentry that has gone learns only the first.
The sentry is no amplifier: it gives nine bytes for eight, and only to one who has the first secret. A flood of its port [is now dropped by the kernel](flood-silences-sentry.md). Someone who forges the news that the port is closed can make the machine one that cannot be heard.
