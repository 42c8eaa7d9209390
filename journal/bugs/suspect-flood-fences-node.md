+++
status = "fixed"
+++

# A flood of stores held up a recall, and got the node fenced

## How it showed

One user flooded a mapping, while looking as if each page of it were pinned. Another node read somebody else's mapped file. The node was fenced for not giving its pages up, and their stores were lost.

## The cause

[Retaining pages](pinned-page-loses-store.md) brought this bug. Every write-back waited while there was no room for retained pages, for a second at a time. A recall has its pages written back one by one, so it got only a few into each gap.

## The fix

A page that is being recalled waits only past twice the limit, and there suspects are given up at once. They are given up in one pass, however many files they are spread over.

## The test

`suspect-flood-fences-node` failed before the fix. With it, the longest read took 1.3 s.

## The cost

By reading, the retained pages can reach an eighth of the memory budget, and a direct read that pins that much fails the next sync without its second of grace. That widens an exception in the semantics.

## What is left

Such a user still holds up other users' write-backs on that node, by about a second at a time.

## Attempts to break it

It was only read. The searches go on without a pause while there is no room, so a waiting writeback is always woken.
