+++
status = "open"
class = "hangs"
issue = "**A node that walks many directories can grow past its memory budget**, before Linux 6.18, or if a missing name is looked up in each. Write 2 to `/proc/sys/vm/drop_caches`."
races = ["kept-directories-outgrow-memory-budget"]
+++

# Directories that the kernel will not drop take a node past its memory budget

## How it shows

It is what [the fix for many directories](directories-outgrow-memory-budget.md) has left, and was found by reading that. Each directory costs about 500 bytes until the kernel is short of memory. That breaks P9.

## The cause

The daemon asks the kernel to drop unused inodes, which needs Linux 6.18. A directory stays while any name is cached in it, and that includes a name which was found missing.

## What is left to try

Invalidate the missing names too. That takes the directory's lock, and a record of them that lasts as long as the kernel's.

## The test

[`kept-directories-outgrow-memory-budget`](../../tests/bugs/stuck/kept-directories-outgrow-memory-budget.py) is expected to fail.
