+++
status = "open"
class = "wrong-data"
issue = "**A program can briefly run bytes that were written over it while its node was fenced,** if its file is also out of reach when that node rejoins, and another program reads the file first. Replace programs by renaming."
no_test_yet = "The file must come back within reach, and be read, in the quarter of a second between two tries to open it again."
+++

# A program whose file was out of reach runs new bytes before it is killed

## How it shows

It has not been seen. By reading, a program whose file is out of reach at the rejoin is judged only when that is back, up to a quarter of a second later. It can use a page that a reader has brought in meanwhile.

## The cause

A node [serves without a file that gives no answer](slow-reopen-holds-up-node.md), and [compares a program's version](../a-lost-lock-ends-its-holder.md#a-running-program) only as it opens that handle again. All handles of a file share its pages.

## What was tried

Nothing. A fill could first reopen the file's running handles and kill their programs. But that search reads the mappings of processes that may be waiting for this very fill.
