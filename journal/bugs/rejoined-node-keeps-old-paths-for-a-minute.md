+++
status = "fixed"
+++

# A node that had rejoined kept old paths for a minute

## How it showed

A model found it, as a tester of 0.7.0. After a walk of 6,000 directories and a fencing, `getcwd` gave old paths for a minute.

## The cause

The catching up paused for 10 ms before each directory that the kernel had known, though the kernel had been asked to drop nearly all of them by then.

## The fix

It pauses only for those that are left. The kernel is asked to drop files first, and then directories from the deepest up, so that none stays for a child's sake. A kernel before Linux 6.18 cannot be asked, and takes as long as before. It adds nothing to a task's events.

A second model read the change and ran its script, but made no new attack on it.

## The test

[`rejoined-node-keeps-old-paths-for-a-minute`](../../tests/bugs/wrong/rejoined-node-keeps-old-paths-for-a-minute.py).
