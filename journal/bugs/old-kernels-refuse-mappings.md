+++
status = "open"
class = "false-errors"
issue = "**Shared writable mappings are refused** before Linux 6.18. Use Linux 6.18 or newer; the node warns when it mounts."
scripts = ["old-kernels-refuse-mappings"]
+++

# Shared writable mappings are refused

## How it shows

Shared writable mappings are refused before Linux 6.18. Use Linux 6.18 or newer; the node warns when it mounts.

## The cause

There [`syncfs` does not reach the node](syncfs-without-loop-device.md), so it would confirm stores that a crash can lose. Before 6.16 [a recall could lose them too](old-kernels-writeback.md).
Before 6.6 the kernel cannot map [a handle that bypasses the page cache](../a-lock-for-each-page.md) shared at all. `mmap` gives `ENODEV` for any shared mapping of a file that was opened with `O_RDWR` or `O_DIRECT`.

## What was tried

[Committing a page before its writeback is answered](../hearing-of-syncfs.md) does not help, since `syncfs` returned before the writeback had come.

## The test

[`old-kernels-refuse-mappings`](../../tests/bugs/wrong/old-kernels-refuse-mappings.py) is expected to fail.
