+++
status = "fixed"
+++

# A program whose file was out of reach runs new bytes before it is killed

## How it shows

It was found by reading, and then shown. A program whose file is out of reach at the rejoin is judged only when that is back, up to a quarter of a second later. It can use a page that a reader has brought in meanwhile.

## The cause

A node [serves without a file that gives no answer](slow-reopen-holds-up-node.md), and [compares a program's version](../a-lost-lock-ends-its-holder.md#a-running-program) only as it opens that handle again. All handles of a file share its pages.


## The fix

A fill first reopens the file's running handles, and then waits until a condemned program has been killed. It does not search by itself: the loop that reopens handles does that,
and its search has a time limit, so a process that waits for this fill cannot hold it up for good. While no handle is left to reopen, a fill pays two looks at empty sets.

## The test

[`unreachable-program-runs-new-bytes`](../../tests/bugs/lost/unreachable-program-runs-new-bytes.py) reads the file as soon as it is back, and then lets the program go on.
