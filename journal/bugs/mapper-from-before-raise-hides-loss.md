+++
status = "fixed"
+++

# Writable pages from before `raise-level` were in no record

## How it showed

An independent tester of the fix for [another node's loss](sync-hides-other-nodes-loss.md) found it, in 3 of 3 runs.
A job brought in a page of a file that another node had open, and the level was raised to 15. Ten seconds later the job stored, and its node crashed. The other node's `fsync` gave 0.

## The cause

A node enters itself at a fill or a write, and not below level 15. A page that is already writable sends no more requests.

## The fix

When a node sees the level rise, it takes back the writable pages of each file for which it is not in the record, and commits. The next fault enters it. `raise-level` does not wait for that.

## The cost

Mappers fault their pages in again, once.

## The test

There is none any more. The script began its cluster at level 14, which release 0.7.0 does not speak, and the fix went with that level.
