+++
status = "open"
class = "false-errors"
issue = "**While the disk takes no commit, the first fault on a writable mapping waits, and gives `SIGBUS` after 25 s,** even if no other node has the file open. Start the job again."
stories = ["stores::a_lone_mappers_first_store_outlasts_a_stall_of_commits"]
+++

# A lone mapper's first fault waits for the disk

## How it shows

An independent reader of the tests' changes found it. `no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` used to store to a new mapping while flushes stalled for 40 s, and now brings its page in first.

## The cause

It is a cost of [telling later openers of a loss](later-opener-misses-loss.md). A node must be in the file's record before it has a writable page, and that takes a commit.

## What is left to try

Nothing was tried. To give the page first would let a crash lose stores that no sync reports.

## The test

`a_lone_mappers_first_store_outlasts_a_stall_of_commits`, in `crates/sim/tests/scripts/stores.rs`, has the old demand, and is expected to fail.
