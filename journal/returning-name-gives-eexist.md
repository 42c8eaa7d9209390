# A rename is refused for two files that were never there together

**This bug is open.**

## How it shows

Another node moves a rename's source and its target in and out by turns, several times during the call. With `RENAME_NOREPLACE` the rename gives `EEXIST`, though the two were never in place together.
By reading, the kernel's other verdicts on two inodes, such as `EISDIR`, can be as wrong. Nothing is changed.

## The cause

The kernel judges the two names by itself. `check_pair` reads the source again after the target, and takes a name that is as it was to have stood all along.

## What was tried

Renames beside moves at random times got right answers in over 8,000 tries, some with a slow link. The test has to hold back each of the node's reads.

No cure has been built. Only [a freeze](a-second-pass-that-cannot-lose.md) proves that both names stood at once, and using it always would make a second pass of most renames onto a file on a busy node.
One is left to try: a count of changes in each directory, read with the name, which would change the protocol of hosts.

## The test

[`returning-name-gives-eexist`](../tests/bugs/wrong/returning-name-gives-eexist.py) is expected to fail.
