+++
status = "open"
class = "false-errors"
issue = "**After a copy by NBD was killed and the store has restarted or changed, a tool whose first read is not of byte 0 gets `EPERM`.** Remove the store's file `unfinished-copy`."
stories = ["a_new_reader_may_begin_anywhere_after_a_copy_was_killed"]
+++

# After a killed copy, a new NBD reader is refused

## How it shows

An independent reader of the manual's changes found that this cost of [a fix](reconnecting-copy-is-damaged.md#the-cost) had no entry. It breaks P108. `nbdcopy` and `qemu-img` begin at byte 0, and go on working.

## The cause

NBD gives a client no identity, so such a reader cannot be told from the killed one coming back.

## What is left to try

Nothing beyond [the options of that fix](reconnecting-copy-is-damaged.md#the-other-options).

## The test

`a_new_reader_may_begin_anywhere_after_a_copy_was_killed`, in `crates/store/tests/store/standard_tools.rs`, is expected to fail.
