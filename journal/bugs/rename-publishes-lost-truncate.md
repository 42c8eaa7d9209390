+++
status = "open"
class = "lost-data"
issue = "**A rename does not fail for a file whose truncate, punch or zeroing its own node has lost,** so it publishes the file without that change. Call `fsync` before the rename."
no_test_yet = "It was found too late for a script. One needs only `rename-publishes-lost-write` with a truncate in place of the write."
+++

# A rename after a fencing publishes a file whose truncate was lost

## How it shows

An independent tester found it while [checking the promises](../promise-checks.md#at-ed48f36f), by varying the case of [a lost write](rename-publishes-lost-write.md). It takes one fencing, or one crash of a daemon.

1. On node 1, write and sync `frame`.
2. On node 0, write 24,000 bytes to `frame.tmp` and sync them. Wait 3 s, shorten it to 12,000 bytes with `ftruncate`, and close it.
3. At once, stop node 0's daemon with `SIGSTOP`, run `glockworks fence node-0`, and continue it. Or kill it, and run `glockworks up`.
4. On node 0, rename `frame.tmp` to `frame`.

The rename succeeds, and node 1 reads all 24,000 bytes. No call has failed. The same goes for a truncate that lengthens, a punch and a zeroing, whereas a lost `write` in the same run gives `EIO`.
At ed48f36f all four showed in 4 runs of 4, and in neither of 2 with a pause alone. The build of 64a21240 has the bug too.

It breaks P19, since on one machine the job would have died with its change. It breaks P201 if a punch or a zeroing counts as written.

## The cause

`list_before_reply` (`session/syncing.rs`) names a file's *publisher* only for a `WRITE` request, and `pages/write_back.rs` does for a store. A `SETATTR` of the size and a `FALLOCATE` list only their thread, which is told by a sync.

## What is left to try

Nothing has been tried. Name the publisher for those two requests too. A truncate to nothing must still clear an older loss.
