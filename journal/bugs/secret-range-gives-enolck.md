+++
status = "limit"
class = "false-errors"
issue = "**An `fcntl` lock gives `ENOLCK`** if its `struct flock` is in memory from `memfd_secret`. Keep it in ordinary memory."
races = ["secret-range-gives-enolck"]
+++

# A lock gives `ENOLCK` if its `struct flock` is in secret memory

## How it shows

An `fcntl` lock or test gives `ENOLCK` if the program keeps its `struct flock` in memory from `memfd_secret`. Keep it in ordinary memory.

## The cause

The daemon [reads that structure](lock-from-end-two-holders.md) to learn whether the range was counted from the file's end, by a size that may be old. It cannot read such memory, and refuses to guess.

## What was tried

A child mapped a page of secret memory, and root tried to read it in three ways. `/proc/PID/mem`, which the daemon uses, and `PTRACE_PEEKDATA` gave `EIO`, and `process_vm_readv` gave `EFAULT`. All three read an ordinary page.
No cure was built, for the reason below.

## Why no fix is possible

`flock64_to_posix_lock` turns the range into offsets, and `fuse_lk_fill` sends only those. Every way to read another process's memory pins its pages, which `check_vma_flags` refuses for secret memory.
So a lock from `SEEK_SET` cannot be told from one that an old size has misplaced, and to grant it would bring back two holders of the same bytes. No fix is left to try.

## The verdict

The refusal stays. The only other choice is a lock on the wrong bytes.

## The test

[`secret-range-gives-enolck`](../../tests/bugs/wrong/secret-range-gives-enolck.py) is expected to fail where the kernel has secret memory.
