+++
status = "open"
class = "wrong-data"
issue = "**Another node's write or truncate can come between the pieces of an `io_uring`'s `writev`** of over 255 segments that are each shorter than a page. Use fewer segments, or a file lock."
no_test_yet = "It was found by reading. It needs `long-writes-mix` with a ring's `writev`, and a rival between its two pieces."
+++

# A ring's `writev` of many short segments can be split

It is what [whole long writes](long-write-is-split.md) leave, since [small writes of a ring are no longer refused](small-ring-write-is-refused.md).

## The cause

A short piece is written without a look at its caller while the file's lock is here. If the lock then leaves, nothing tells the call's next piece from a new call, as a ring's worker shows no arguments.

## What is left to try

Remember for each thread whether it is a ring's worker, and count its writes only then.
