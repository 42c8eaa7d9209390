+++
status = "open"
class = "hangs"
grave = true
issue = "**A program that waits on a semaphore, mutex or condition variable in a mapped file is never woken from another node.** Use file locks between nodes."
scripts = ["futex-stays-on-its-node"]
+++

# A semaphore or mutex in a mapped file wakes no waiter on another node

## How it shows

A program that waits on a process-shared semaphore, mutex or condition variable in a mapped file is never woken from another node. Use file locks between nodes.

An independent tester of the clients found it. A `sem_wait` was still asleep 34 s after another node's `sem_post`. On one node it woke.

## The cause

These wait in `futex`. Linux names a shared futex by its own inode and the place in the file (`get_futex_key`), and a wake-up searches only that kernel's table of waiters. Neither call reaches the file system, and a waiter is not woken when its page is dropped.

## What was tried

Nothing was built. A node hears of neither call, and cannot refuse them, since a futex is just a word in an ordinary mapping.
One partial fix is left to try: after another node has written a page, the daemon could map it and wake the waiters on each word that has changed. It would have to fetch every such page at once, and would miss a word that had changed back.

## The verdict

A futex's key is one kernel's inode, and no file system hears of a wait. The same holds for GFS2.

## The test

[`futex-stays-on-its-node`](../../tests/bugs/stuck/futex-stays-on-its-node.py) is expected to fail.
