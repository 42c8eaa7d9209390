+++
status = "fixed"
+++

# A program ran the bytes that were written over it while its node was fenced

## How it showed

A node was fenced while it ran a program, and another node overwrote that. After the node had joined again, the running program printed the new bytes.

## The cause

A fenced node's claims end with its other locks. The program's pages were purged, and filled again from the new contents.

## The fix

[It is killed at the rejoin](../a-lost-lock-ends-its-holder.md#a-running-program) if the version of its file's contents has changed, or a writer still has the file open.

## The test

[`fenced-program-runs-new-bytes`](../../tests/bugs/lost/fenced-program-runs-new-bytes.py) has four ways to change the file, five that leave its bytes alone, and a reader that has it mapped.
