+++
status = "fixed"
+++

# A pause that fenced nobody failed a read

The first fix for [the ends that a stuck purge left](stuck-purge-leaves-old-ends.md) caused this bug.

## How it showed

A daemon was paused for 3 s just as it took a read into the cache. A read of a mapping through `/proc/PID/mem` then gave `EIO`, where at b8222f7 it had waited.
The kernel asks a second time for the pages of an ordinary read or fault. By reading, these would have failed, or raised `SIGBUS`, if the daemon had frozen at that second request.

## The cause

The supervisor could not tell whether the daemon had answered its latest read, so it failed that read to unlock its pages.
By reading, that could also have left a stale page. The daemon woke with a request whose pages were no longer locked, and recalls go around the pages of an unanswered read. Thirteen such pauses under load did not show that.

## The fix

The daemon erases its latest read from the shared memory once it has listed it. One that is still there has been given no data, so the purge goes around it, as it does around those that are listed. Nothing is failed.

## The test

[`frozen-read-is-failed`](../../tests/bugs/stuck/frozen-read-is-failed.py).

## The cost

By reading, a daemon that freezes just before it answers a read [leaves that one file its old end](locked-page-keeps-old-end.md), as it did before either fix.
