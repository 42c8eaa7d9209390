+++
status = "open"
class = "hangs"
issue = "**A watchdog has the holders of locks killed if a master restarts during an outage of the disk**."
scripts = ["short-outage-kills-lock-holders"]
+++

# A watchdog has the holders of locks killed if a master restarts during an outage of the disk

## How it shows

A model, as a tester of 0.7.0, found it.

A hard mount has a watchdog, as the steps of installation advise. The store is away for 12 s, and meanwhile one master of three is restarted, as in a rolling upgrade.
The machine's holders of locks are killed about 5 s later, though nobody is fenced and no lock moves. So it is on every node of the farm at once, and on soft mounts too.
The same follows if one master stops together with the store, as when they share a machine or a rack.
Right: on a hard mount programs keep their locks while the disk is away, and a watchdog has them killed only after 15 minutes (P377). On a soft one that takes 30 s (P82).
It takes an outage of the disk, and a master's restart or death during it. With CONTROL=1 the masters stay up.

## The cause

A bridge needs every master that was named, in the same life (`Lease::handle_vouching`), so it ends for good. The lease lapses after 2 s, and 3.25 s later
`Supervisor::cover` is overdue and kills. The manual says only that the caches are emptied then.
The watchdog is a plain file. No real one is opened.

## What was tried

Nothing yet.

## The test

[`short-outage-kills-lock-holders`](../../tests/bugs/stuck/short-outage-kills-lock-holders.py) is expected to fail.
