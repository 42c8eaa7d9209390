+++
status = "fixed"
+++

# A mapped dynamic loader gave writers `ETXTBSY`

## How it showed

A dynamic loader on the volume could not be opened for writing for as long as any program had it mapped. Linux protects a loader only during `execve`.

## The cause

The kernel opens a loader as it opens a program, and the mapping keeps the handle. So the daemon kept [its lock on running](../locks-that-end-with-a-close.md#etxtbsy) until the last unmapping.

## The fix

The caller's stack shows whether the open is from `load_elf_binary`, which opens only loaders. Such an open is still refused if any node has the file open for writing, and then gives the lock up.

## The test

[`mapped-loader-gives-etxtbsy`](../../tests/bugs/wrong/mapped-loader-gives-etxtbsy.py).

## The cost

By reading: each `execve` from the volume reads its caller's stack once.

## What is left

[A kernel that shows no stacks](no-stacks-give-false-errors.md) is refused.

Another node can open the loader for writing during the rest of that `execve`, a moment sooner than on Linux. That breaks no promise. Only the program is promised `ETXTBSY`, and it keeps its lock.
An open that succeeds during the `execve` would succeed on Linux as the call returns, and what it wrote would then reach the mapped loader before that had run.
