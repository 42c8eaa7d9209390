# A truncate or a punch gives `EIO` beside a `syncfs`

**This bug is open.**

## How it shows

A truncate or a punch gives `EIO` beside a `syncfs` if the mount point has been unmounted or made read-only while a bind is in use. Unmount binds first.

## The cause

The daemon then reaches its kernel through a private mount, and making one waits for any `syncfs`. That may itself be waiting for the call which needs the mount. This is by reading.

The background is in [The daemon reached its own mount by path](old-node-renames-for-real.md).

## What was tried

Nothing has been tried.

## The test

None has been written yet. A `syncfs` must be waiting for a truncate or a punch just as that needs the private mount.
