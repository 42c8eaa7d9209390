# A fenced node's locks moved while its kernel was still dropping pages

## How it showed

A node had 8 GB mapped by 84 programs, and its daemon was killed, or cut off from the masters. Mappings and `sendfile` showed old data for seconds after another node's fsynced write.

## The cause

Its locks moved by the clock. The purge has 250 ms before the lease ends, and needed about 4 s.

## The fix

After the lease, the node that does the fencing asks the fenced machine's *sentry* whether pages are still being dropped, and waits for as long as they are (`cluster/src/sentry.rs`).
The sentry is a thread in the supervisor and in the undertaker, so it outlives the daemon. It answers datagrams on a port that is in the view, with two secrets that keep strangers from asking or answering.

## The test

`slow-purge-stale-mapping` in `tests/bugs/lost` slows each notification down. `big-cache-stale-mapping` also stopped showing, in its one run with only the masters cut off.

## The cost

A failover waits for the purge, so one with a very large cache can take more than 10 s. By reading, any other takes 10 ms longer, or 200 ms if the machine does not answer.
Nodes must be able to send each other UDP. A member's entry in the view has a new field.

## What is left

[A machine that cannot be heard](big-cache-stale-mapping.md).
