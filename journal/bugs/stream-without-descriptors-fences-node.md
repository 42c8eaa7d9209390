+++
status = "fixed"
+++

# A node that is out of descriptors is fenced when a stream begins

## How it shows

A large transfer begins while the daemon can open no more files. The node loses the store, and is fenced. `unreadable-proc-fails-calls` lowers that limit, and so failed 21 of 38 runs of release 0.6.0. Release 0.5.0 has the fault too.

## The cause

`pump_aside` gave the store's socket to a new thread, which then needed descriptors for its event loop. With none left, the socket was dropped.

## The fix

The thread starts first, and gets the socket only once it runs. Otherwise the connection stays where it is.

| | Without | With |
|---|---|---|
| The script below | Shown in 10 of 10 | 0 of 20 |
| `unreadable-proc-fails-calls`, quick build | Failed 5 of 60 | 0 of 60 |
| The same, release build | Failed 21 of 38 | 0 of 30 |

## The test

[`stream-without-descriptors-fences-node`](../../tests/bugs/stuck/stream-without-descriptors-fences-node.py)
