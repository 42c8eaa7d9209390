# A truncate or a punch gives `EIO` beside a `syncfs`

**This bug is open.**

## How it shows

A truncate or a punch gives `EIO` beside a `syncfs` if the mount point has been unmounted or made read-only while a bind is in use. Unmount binds first.

## The cause

The daemon then reaches its kernel through a private mount, and making one waits for any `syncfs`. That may itself be waiting for the call which needs the mount. This is by reading.

The background is in [The daemon reached its own mount by path](old-node-renames-for-real.md).

## What was tried

With only a bind left, about 80,000 calls of `syncfs` ran beside stores, truncates on two nodes, punches and zeroings. No call failed, or took over 0.2 s.

By reading, the window is narrow: a `syncfs` must begin between the two calls that lower a size, and last until a zeroing of that file has begun.
The likely cure is for it to wait only for punches that have been answered, since those end by a timer. That is not done, for want of a test.

## The test

None has been written yet. A `syncfs` must be waiting for a truncate or a punch just as that needs the private mount.
