+++
status = "fixed"
+++

# A pin that no search could find lost its store after five seconds

## How it showed

A read by AIO into a mapping took nine seconds, and its descriptor was closed meanwhile. `msync` returned 0, and the file had its old bytes.

## The cause

[Retained pages](pinned-page-loses-store.md) were let go after five seconds, unless `/proc` showed a call that might pin them.

## The fix

They are kept for as long as the kernel counts any pin on the machine, and there is room.

## The test

`counted-pin-loses-store` failed before the fix.

## The cost

By reading, on a machine with lasting pins, such as a graphics card's, a mapped file's pages are retained until it is closed or room is short. They are compared, and the machine is searched, once a second.

## What is left

[Such a pin beside a flood of stores](unseen-pin-loses-store.md).

## Attempts to break it

It was only read, and no new loss was found.
