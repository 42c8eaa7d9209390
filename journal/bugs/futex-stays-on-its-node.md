+++
status = "fixed"
+++

# A semaphore or mutex in a mapped file wakes no waiter on another node

## How it showed

An independent tester of the clients found it. A `sem_wait` on a semaphore in a mapped file was still asleep 34 s after another node's `sem_post`. On one node it woke.
Another found that LMDB hung with writers on two nodes, and no fault.

## The cause

These wait in `futex`. Linux names a shared futex by its own inode and the place in the file (`get_futex_key`), and a wake-up searches only that kernel's table of waiters. Neither call reaches the file system, and a waiter is not woken when its page is dropped.

## The fix

Another node can change the word only by taking its page. So after a recall of a writable page, the daemon looks in `/proc` for threads that wait on a shared futex in one of its files (`supervisor::waker`).
A short-lived process maps each such page, and wakes the word's waiters if it no longer has the value that they expected.

| Option | Verdict |
|---|---|
| Fetch every recalled page again, and wake on each word that has changed | It would bounce every shared page for good. Not built |
| Wake from a thread of the daemon | `futex` faults the page in, and can hold the process's memory lock while it waits for that same daemon. Not built |
| Interrupt the waiter by `ptrace`, so that its call starts over | It fails under a debugger. Not built |
| **A process of its own, only when a waiter has been seen** | Four LMDB writers on two nodes made 400 commits in 3.6 s, where they had hung |

A word that has changed and changed back wakes nobody. For a mutex that means a new holder, whose unlock changes it again.

## The cost

A wake-up from another node takes from 10 ms to about 2 s. A process's first takes longer where a search of the machine takes over 10 ms, since searches get a hundredth of a processor, and where more than eight nodes share a machine.
There each node puts even its first search off, by a random part of its rest. One slow second of the main job used to start 96 searches of 4,000 processes at once, which took 20 to 30% of the nodes' time for two more.
Searches run only while writable pages are being recalled, and three more times. Only [a file that has been open for a second](../syncing-a-tile.md) counts, which can add 1.25 s to a wake-up in that second. Idle waiters on two nodes pass their page to and fro once a second. `inotify` sees the waker open and close the file.
[Some kinds of wait](priority-mutex-stays-on-its-node.md) are not covered.

## The test

[`futex-stays-on-its-node`](../../tests/bugs/stuck/futex-stays-on-its-node.py) fails without the fix. So does [`lmdb-writers-hang`](../../tests/bugs/stuck/lmdb-writers-hang.py).
