# A running program could be written to once its mode had changed

## How it showed

A running program whose execute bits had been cleared could be opened for writing, or truncated, from another node. A file that was open for writing could be run by a node that had just made it executable.

## The cause

An open for writing took [the cluster's lock on running](locks-that-end-with-a-close.md#etxtbsy) only if the file was executable at that moment.

## The fix

Every open for writing takes that lock, and every truncate by path tests it. The code that followed the mode is gone.
These locks come out of an allowance of their own for each user, so that open files leave room for the user's `fcntl` locks.

## The test

[`running-program-opened-for-writing`](../tests/bugs/lost/running-program-opened-for-writing.py) and [`written-file-is-run`](../tests/bugs/lost/written-file-is-run.py).

## The cost

A node's first open of a file for writing waits for one round trip to a master, and its last close sends one more message. A create sends the same two, and waits for neither.
On a busy machine with the master on it, an open and close in a loop took 47 to 103 µs, against 40 to 51 before. The main job was not measured.
By reading: such an open now waits while the file's master is being replaced, even if the node has the file's lock cached.

## What is left

By reading: a user who has about 87,000 files open for writing on one node is given further ones without the lock. A new file has it only once the master has answered.
