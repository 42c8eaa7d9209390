+++
status = "fixed"
+++

# At level 15, a reader that opened during an append's commit missed it

It came with [telling readers first](../telling-readers-first.md), and was in no release.

## How it showed

A log had no readers. While an append waited for its commit, another node opened the log to read. The append returned, and that node's `sendfile` still gave the old end.

## The cause

At level 15 an open is given the durable size, so the host must look for readers after the commit. It now looked before, since other appends of the same group may be answered early.
The last of a race still told everybody, but an append that a later one had relieved, or that another led, did not wait for that.

At level 16 an open is given the newest size, so the order does not matter.

## The fix

At level 15, a group in which any append needs the commit waits for it as a whole, and then tells the readers.

## The test

The story `proposals::a_reader_that_opens_during_an_appends_commit_can_send_it_at_either_level` fails without the fix.
