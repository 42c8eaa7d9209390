+++
status = "fixed"
+++

# A stranger could take every descriptor

## How it showed

Somebody with no certificate opened idle connections to a node until it had no descriptors left. `stat` then gave `EIO`,
and 40 of 40 reads into a mapping were lost after `msync` had confirmed them.

## The cause

Nodes, masters and the store accepted any number of connections, and gave each 10 s for its handshake.
The daemon then could not read `/proc`, and [guessed](outsiders-are-refused.md).

## The fix

Each of those ports now has a `net::Lobby`, with room for 1,024 unfinished handshakes. When it is full, a newcomer takes the place of the oldest one from the
address that has the most. So a flood from one address displaces only itself. The next connection is accepted only when that socket has been closed.
The port for metrics already kept no more than 32 connections.

## The test

In `tests/bugs/lost`: `stranger-takes-descriptors`, and `strangers-fill-no-port`, which floods every port of the three roles.

## The cost

By reading: if more than 1,024 members shake hands with one process at the same moment, some are hung up on, and call again.
Each process needs a limit of well over 1,024 descriptors, and raises its own to the hard one. No format or protocol has changed.

## What is left

A stranger can still use up a port's bandwidth, make the process spend time on handshakes, fill the log with refusals, and keep scrapers from the metrics.
One who shares a member's address can displace its handshake by calling a thousand times before it ends. One who has a thousand addresses can do that [only to its first](stranger-displaces-handshake.md).

## Attempts to break it

By reading only. A stranger who has filled the lobby from a thousand addresses, one each, makes any member with two handshakes under way the address that has the most.
One more call then displaces the older of the two. The other goes on, and the member calls again, so this delays it and does not keep it out.
