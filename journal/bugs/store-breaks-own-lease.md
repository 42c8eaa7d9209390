+++
status = "open"
class = "false-errors"
issue = "**A program's store to a mapping breaks its own write lease** when the page is written back, if `allow_file_leases` is set. Take no write lease on a file that is mapped writable."
races = ["store-breaks-own-lease"]
+++

# A program's store to a mapping breaks its own write lease

## How it shows

A program's store to a mapping breaks its own write lease when the page is written back. Take no write lease on a file that is mapped writable.

## The cause

The daemon opens the file to retain the page, and the kernel takes that for another program's open.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

The false `EIO` that followed [was cured](store-under-lease-fails-sync.md). A descriptor that the daemon held beforehand would make the kernel refuse the lease.

A small FUSE server read its requests with `splice`, and kept a copy of each write-back's pipe. That retained the page without an open: the lease stood, and the pipe showed a later store to the page.

That was not built into the daemon, since [leases are now refused](../refusing-file-leases.md) by default. Every request would take two calls, and a daemon that froze between them would hide a write-back from its supervisor, which now finds it in `kernel::doorstep`.

## The test

`store-breaks-own-lease`.
