+++
status = "open"
class = "false-errors"
issue = "**Before Linux 6.18, overlapping calls of `syncfs` after a loss end a detached mount, if all its descriptors are on read-only mounts.** Mount it again."
no_test_yet = "It needs `guest/detached` with its jobs on a read-only bind mount."
+++

# Before Linux 6.18, a detached mount with only read-only users is still ended

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for detached mounts](old-kernels-end-detached-mount.md) has left. All later calls there fail.

## The cause

The alarm cannot be opened through any program's descriptor.

## What is left to try

Nothing is known.
