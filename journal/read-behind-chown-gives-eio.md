# A read gives `EIO` beside a `chown` that has waited out a lapse

**This bug is open.**

## How it shows

[A check of the promises](promise-checks.md) met it once in 113 runs, with the seed 54642626. A node was cut off from all masters for 3 s, and its lease lapsed, but it was not fenced.
A `chown` of a file there had been waiting for 3.9 s. Just after the lease came back, a `sendfile` from the file's last page on the same node gave `EIO` after 71 ms, at the moment that the `chown` returned.
The same read succeeded 6 ms later. Try again.

## The cause

The node logged "refused a page that a late truncate would spoil" at that moment. `await_raise` in `session/sizes.rs` fails a fill rather than wait for a reply that may lower the kernel's size, if that reply's caller seems to be waiting for a page.
Nobody was truncating the file. So the reply was probably the `chown`'s, which carries a size too. That has not been traced.

## What was tried

No cure has been tried, and the seed has not been run again.

## The test

There is none yet. It must hold a `chown` through a lapse, beside reads of the file's last page.
