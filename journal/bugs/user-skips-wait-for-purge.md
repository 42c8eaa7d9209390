+++
status = "fixed"
+++

# A user could make a fencing skip the wait for a purge

[The limit on that wait](user-holds-up-fencing.md) caused this bug.

## How it showed

A user with no rights took every free UDP port on the node that was to fence another. That node's write was then synced while the dead node's kernel still had 78 of 120 mapped pages.

## The cause

A node that could not open a socket took the other machine for one that cannot be heard.

## The fix

It then asks from the port of its own sentry, which it has had since it started, and which no other user can share (`cluster/src/sentry.rs`).
If that fails too, it keeps trying for the 40 s that a purge may take. So a lack of sockets can no longer shorten the wait.

## The test

`user-skips-wait-for-purge` in `tests/bugs/users`. `user-holds-up-fencing` still shows that the locks move.

## The cost

By reading: a command such as `grow` has no sentry. If it does the fencing while a user has every port of its machine, the locks wait for 40 s.

## Attempts to break it

By reading, [a flood](flood-silences-sentry.md) did what taking the ports no longer could. It could also have filled the queue of the shared port's new socket, before that was connected. Both are fixed.
