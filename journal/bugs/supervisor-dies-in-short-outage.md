+++
status = "fixed"
+++

# A node that lost its supervisor in a short outage was killed

## How it showed

A supervisor died while the store was away for 3.5 s, or while its daemon was paused for 2.3 s. The node was fenced, and lost changes that it had not synced.
A node whose supervisor dies must write everything back.

## The cause

[The fix of a stale mapping](lone-daemon-stale-mapping.md) had the undertaker kill such a daemon before it emptied the kernel's cache. Left alive, the daemon would have waited for
pages that the undertaker had not kept.

## The fix

The undertaker kills nobody. It fails all calls, empties the cache, says so on the board that they share, and aborts the connection. No caller can hear the daemon after that, so it cannot confirm
a sync that lacks pages. It takes [those that were kept](supervisor-dies-with-kept-stores.md), writes everything back once it has a lease, and leaves (`serve_requests` in `mount/src/service.rs`).

A daemon that sees its supervisor die also recalls the kernel's pages at once. It used to wait for the calls in progress first, which can outlast the lease.

## The test

`supervisor-dies-in-short-outage` in `tests/bugs/lost`.

## The cost

By reading: a paused daemon is no longer killed, and so not started again until it is woken or killed. Its mount gives `ENOTCONN` meanwhile.

## Attempts to break it

It was only read, for a loop that spins once the connection has ended, and for a recall that ends before the undertaker has emptied the cache. Neither was found.
