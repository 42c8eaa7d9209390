+++
status = "fixed"
+++

# A program's store to a mapping broke its own write lease

## How it showed

With `allow_file_leases`, a program's store to a mapping broke its own write lease when the page was written back.

## The cause

The daemon opened the file to [retain the page](pinned-page-loses-store.md), and the kernel took that for another program's open.

## The fix

[A write-back brings its own pages](../splicing-write-backs.md). A descriptor that the daemon held beforehand would have made the kernel refuse the lease.
The false `EIO` that followed [had been cured](store-under-lease-fails-sync.md) earlier.

## The test

`store-breaks-own-lease`.

## What is left

The daemon [still opens files](daemon-opens-mapped-file.md) on older kernels.
