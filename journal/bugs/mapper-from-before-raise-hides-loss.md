+++
status = "open"
class = "lost-data"
issue = "**After `raise-level`, other nodes are not told of lost stores to pages that were mapped before it.** Restart long-running mappers after the raise."
no_test_yet = "It needs a cluster at level 14, which only release 0.5.0 can make, and a page that is mapped before `raise-level`."
+++

# Writable pages from before `raise-level` are in no record

Found by an independent tester of the fix for [another node's loss](sync-hides-other-nodes-loss.md).

## How it shows

A cluster of release 0.5.0 gets the new program. A job brings in a page of a file that another node has open, and the level is raised. Ten seconds later the job stores, and its node crashes. The other node's `fsync` gives 0, and the store is gone.

It showed in 3 of 3 runs, one of them after a rolling upgrade and with a hot file too. With the first fault after the raise the sync gave `EIO`. It takes an upgrade and one crash, and breaks P48 and the changelog's "from level 15". Release 0.5.0 has the wider bug.

## The cause

`expose` in `crates/fs/src/hot/losses.rs` is called only at a fill or a write, and does nothing below level 15. A page that is already writable sends no more requests, so it lasts until that file's next fault there.

## What is left to try

When the level rises to 15, recall all writable pages, or enter the node for each file that has any.
