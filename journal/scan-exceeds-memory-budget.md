# A node passes its memory budget by 5%, and a rebuilt master can too

**This bug is open.**

## How it shows

A node passes its memory budget by 5%, and a rebuilt master can too, when it scans millions of files. Leave some memory to spare.

## The cause

By reading, the record of the inodes that the kernel has cached is not counted.

The background is in [Thirty million files](thirty-million-files.md).

## What was tried

Nothing has been tried.

## The test

[`scan-exceeds-memory-budget`](../tests/bugs/stuck/scan-exceeds-memory-budget.py) is expected to fail, though it may pass by chance. With the least budget, 16 MiB, a scan of 40,000 files is enough.
With 32 MiB the same scan reached 26. Which part of the memory is over was not measured.
