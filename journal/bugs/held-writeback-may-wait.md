+++
status = "fixed"
+++

# Writeback waited behind reads that the daemon held

## How it showed

The kernel's queue of background requests was filled to its limit with reads ahead that needed a master, and the masters were away. An `msync` that needed no master then waited for 25 s, until those reads failed.
In other runs some other request freed it within a second.

## The cause

The daemon [raises the limit](../a-short-queue-in-the-kernel.md) as it reads such requests. But that does not start one that was held back. Only the next background request to begin or end does.

## The fix

After such a raise, a thread of the daemon opens and closes the mount's root. The release is a background request.

## The test

`tests/bugs/stuck/held-writeback-may-wait.py`.

## The cost

By reading: two more requests for every 256 that the daemon comes to hold.

## Attempts to break it

The script passed 6 of 6 runs beside other scripts, and its `msync` took under 0.1 s. Nothing else was tried.
