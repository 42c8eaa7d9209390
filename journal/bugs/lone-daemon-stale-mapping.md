+++
status = "fixed"
+++

# The connection was aborted before the kernel's cache was empty

## How it showed

A mapping showed old data for good: after a supervisor had died beside a paused daemon, after `umount -f`, and after any crash with more cached
than could be dropped in two seconds.

## The cause

An aborted connection takes no notification, so its pages stay. The supervisor and the undertaker aborted after 2 s, the daemon after 3 s, `glockworks up` after 1 s
and `umount -f` at once. With the supervisor dead and the daemon alive, nobody emptied the cache at all.

## The fix

Only a finished purge aborts (`supervisor/src/last_purge.rs`). Calls fail with `ENOTCONN` meanwhile, so nobody waits for it.

- A daemon that ends runs that purge itself, whatever has become of its supervisor.
- The undertaker runs it when one of the two has died and the lease is about to end. A daemon that is left [still writes back what it has](supervisor-dies-in-short-outage.md).
- `umount -f` has the supervisor run it (`forcing.rs`), and then detaches the mount. The daemon still writes back what it has, and leaves.
- The abort goes through the connection's own file, which is opened at the start. It used to go by the path, which may lead to the next mount by then.

## The test

`lone-daemon-stale-mapping`, `forced-umount-stale-mapping` and `restart-cuts-purge-short` in `tests/bugs/lost`.

## The cost

By reading: the undertaker keeps no dirty pages, so a paused daemon whose supervisor dies now [loses unsynced stores to mappings](supervisor-dies-with-kept-stores.md). `umount -f` takes as long as the purge.

## What is left

- Before Linux 6.9 a dead daemon's requests cannot be sent again. There a purge counts as finished when it has stood still for 2 s, which leaves only the pages that those requests hold.
- An operator's commands must end. So `umount -f` aborts after 60 s and says so, and `glockworks up` and `down` do after 10 s.
- Root can still abort at once, with `umount --internal-only -f` or the `abort` file. Mappings then keep old data.
- Locks move when the lease has ended, whether or not the purge has.

## Attempts to break it

At first the undertaker killed a daemon that had neither a supervisor nor a lease, and the semantics were narrowed to allow that. It was not needed, and
[lost data](supervisor-dies-in-short-outage.md) that the older code had kept. Both have been taken back.

A user's 32 processes stored to a mapping and flooded the mount with calls, two of them at idle priority. The node was then killed, stopped, forced off, or lost its supervisor. Each time its processes ended
within 0.3 s, and it was started again. `umount -f` took 0.2 s with daemon and supervisor paused, and 1.8 s with the daemon paused and the supervisor dead.
A thread that is frozen while it holds a page's lock was not tried. By reading, the purge waits for it, and so does the end of a failed daemon.
