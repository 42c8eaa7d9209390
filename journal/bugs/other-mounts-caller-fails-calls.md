+++
status = "fixed"
+++

# A node failed its calls for a thread that was waiting on another node's mount

## How it showed

The project's own soak found it, as [errors that outlasted a fault on 96 nodes](crowded-farm-stays-jammed.md). It takes several nodes on one machine, and calls that are slow but on time.
After 27 s of those, a node gave `EIO` to every call of that user which was not quick, for as long as the load lasted.

## The cause

A [census](../outages-and-jams.md) finds the blocked threads of the whole machine. If one has been blocked at every census for 27 s, and has woken a few times meanwhile, the node takes it for a call that younger ones keep overtaking.
A thread that waits for one page after another on *another* mount looks just so. Its own node sees each call end, but the others never do. So one such thread made every other node fail its calls.

A build that logged its suspects showed this with 32 nodes. Of 1,933 requests that were failed for another's sake, 1,909 fell to that rule, and of the suspects that were logged, 99% were in no call that the node knew of.
The first guess, that a jam kept itself going, was not needed to explain anything.

## The fix

A node remembers which threads have ever sent it a request (`session::clients`). If the machine has other nodes, a thread that waits for a page counts as overtaken only if it, or its process's first thread, is among those.
At first that held for every blocked thread, which [was a bug](new-program-is-overtaken.md).
A node that has its machine to itself behaves as before.

## The test

[`other-mounts-caller-fails-calls`](../../tests/bugs/stuck/other-mounts-caller-fails-calls.py). Without the fix, 4 of its 15 calls gave `EIO`, in both of two runs. None did with the fix, or with the other program idle.

## The cost

Up to 512 KiB in each daemon. By reading, and only on a machine with several nodes: a program that has never asked its node anything can be overtaken for over 30 s while it waits for pages of a mapping that it has inherited.

A program that uses two mounts, or has the number of an earlier caller, can still be mistaken. So can any thread when [an outage is given up](early-eio-in-outage.md).
