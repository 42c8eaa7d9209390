+++
status = "fixed"
+++

# A long append landed more than its count, and its job wrote that again

A model found it, as a tester of 0.7.0.

## How it showed

A node was fenced, or lost its disk, during an append of many MiB. The call gave a short count, the job went on from there, and 1 MiB was in the file twice. No call failed.

## The cause

The kernel turns a later piece's error into a short count. That piece may have landed all the same: its answer was lost, or its commit ran out of time.

## The fix

**An error that the kernel swallows is given to that thread's next write to the file**, if the piece may have landed. That write changes nothing. No other thread, and no handle, is affected.

The count itself can still be less than what landed, since a node in that state cannot learn the truth within the call's deadline. A program that goes on from another thread is not told.

## The cost

No event. See [the options](../what-close-and-appends-confirm.md#true-counts).

## The test

[`short-append-lands-more-than-it-says`](../../tests/bugs/wrong/short-append-lands-more-than-it-says.py) uses an outage, which shows it nearly every time. The tester's script fenced a node, which took up to twenty tries.

A second model attacked it with a full share of waiting writes, and found [one more false count](refused-piece-doubles-append.md).
