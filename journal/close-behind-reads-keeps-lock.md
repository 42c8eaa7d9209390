# A `flock` or a description's lock can outlive its `close`

**This bug is open.**

## How it shows

A `flock` or a description's lock can outlive its `close` if several hundred reads ahead are waiting in the kernel. Unlock before closing.

## The cause

The kernel sends the last close in the background, where it can queue unseen behind reads ahead. This is by reading.

The background is in [A lock that outlived its close when a node was slow](ofd-lock-outlives-close.md).

## What was tried

The daemon waits for the reads that it has been sent, but cannot see the others.
Nine trials with 30,000 reads ahead of another file, queued while the daemon was stopped, did not show it.

## The test

None has been written yet. It needs hundreds of reads ahead that are held in the kernel's queue at the moment of the close.
