+++
status = "open"
class = "wrong-data"
issue = "**Five stale reads were once seen on Linux 6.1.**"
no_test_yet = "It has no known trigger."
+++

# Five stale reads were once seen on Linux 6.1

## How it shows

Five stale reads in a trial of cached writes. They were never reproduced, and the code was changed by reading.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/writing-through-the-cache.md](../writing-through-the-cache.md).
It takes plain use. The promises: P3.

## The cause

It has not been traced.
