+++
status = "open"
class = "hangs"
issue = "**A waiter on a mutex in a mapped file is not woken from another node if the mutex inherits priority,** nor if its holder's node has died. Use file locks between nodes."
scripts = ["priority-mutex-stays-on-its-node"]
+++

# A mutex that inherits priority wakes no waiter on another node

## How it shows

It is what [the fix for other waits](futex-stays-on-its-node.md) leaves. A waiter on a mutex with `PTHREAD_PRIO_INHERIT` stays asleep after another node's unlock.

By reading, so does one in `futex_waitv` or an `io_uring`, and one whose node has the file open only for reading. A robust mutex whose holder's node has died gives no `EOWNERDEAD`.

## The cause

Such a mutex holds its owner's thread number, which the kernel takes for one of its own. Only that thread can hand it on.

## What was tried

Nothing was built. The kernel refuses a plain wake-up of such a waiter.

## The test

[`priority-mutex-stays-on-its-node`](../../tests/bugs/stuck/priority-mutex-stays-on-its-node.py) is expected to fail.
