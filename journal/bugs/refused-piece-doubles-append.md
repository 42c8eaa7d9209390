+++
status = "fixed"
+++

# An append that had landed whole reported 255 bytes

A model found it, as a tester of [the fix for torn appends](crash-tears-append-of-one-mib.md), which had caused it. No release had it.

## How it showed

One user's writes waited for a paused node, and used up that user's 256 MiB. A `writev` that appended 1,000,256 bytes then gave 255, though all had landed. Another process appended, and the job went on from its count. No call failed, and the record was there twice.

## The cause

The second piece was refused for want of room, before the code that knows it to be written. So nothing noted that the count was false, and the other process's append wiped the only trace.

## The fix

**A piece that the file has already is known as such before anything can refuse it.** It needs no room, and any other failure of it fails its thread's next write.
A request that was cut down to a page, as one with `RWF_APPEND` can be, is its call's last, and is not completed from the caller's buffer.

## The cost

One look in a table for each write.

## The test

[`refused-piece-doubles-append`](../../tests/bugs/wrong/refused-piece-doubles-append.py).
