+++
status = "fixed"
+++

# `linkat` gave `ESTALE` through the handle of a file that was freed during a fencing

## How it showed

An independent tester of the promises found it in a record, with the seed 63582415. A node had a file open, and was fenced while another deleted the file.
Every call through that handle then gave `EIO`, as P27 says, but `linkat` gave `ESTALE` each time.

## The cause

`explain_stale` asks whether the request's inode is open. For a link that is the directory, and not the file.

## The fix

If a link is stale and its file is open here, the node asks whether the file is the one that has gone, and then gives `EIO`.

## The test

[`fenced-link-gives-estale`](../../tests/bugs/wrong/fenced-link-gives-estale.py) failed without the fix.

## The cost

One more look at the file, for a link that has failed already.
