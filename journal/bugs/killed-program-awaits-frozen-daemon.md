+++
status = "open"
class = "hangs"
issue = "**On a hard mount, a killed program cannot end while the daemon is frozen**, if the daemon had read its request. Thaw the daemon, or kill it."
races = ["killed-program-awaits-frozen-daemon"]
+++

# On a hard mount, a killed program waits for a frozen daemon

## The cause

The kernel lets no program end while its request has been read. The supervisor [releases the dying](../waiting-for-the-disk.md) only among the requests that it holds itself.
On a soft mount it fails the daemon's too, after 25 s. Other nodes do not wait, since the fencing goes ahead.

## Why it is open

Nothing has been built. An `INTERRUPT` names a request but not its thread, and to fail a call at any signal would end jobs that a hard mount is to keep.

**Next:** list each unanswered call on the board with its thread. The daemon must then drop a call that was failed behind its back.

## The test

[`killed-program-awaits-frozen-daemon`](../../tests/bugs/hangs/killed-program-awaits-frozen-daemon.py) is expected to fail.
