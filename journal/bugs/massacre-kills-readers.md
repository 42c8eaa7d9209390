+++
status = "fixed"
+++

# A reader is killed with a lock's holders, after all of its node's processes were

## How it shows

It is what [the fix for such readers](reader-is-taken-for-holder.md) leaves. Two programs have a file open in the same mode, and one locks it. All three of the node's processes are killed. The next daemon kills both programs.
The reader's open files were dead by then in any case.

By reading, these die in doubt too:

- Such a reader, if the last daemon was of release 0.5.0, or if the description has no tag: the kernel lacks `kcmp`, the taker's first thread had ended, or the daemon's limit on descriptors is reached.
- A process that has the locked file mapped, or cannot be examined, if the description is still open a second after its known holders were killed.
- A program that has mapped a file to write and has stored nothing, when another's stores to that file are lost.

## The cause

[The set of tags](../finding-holders-exactly.md) ends with the last of the node's processes, and doubt counts as holding.

## What was tried

Guessing by descent spared most such readers, and [some holders too](holder-is-taken-for-reader.md). A mark on the description itself, by `F_SETSIG`, would last, but has 64 values and changes the program's own file. It was not built.

## The test

[`massacre-kills-readers`](../../tests/bugs/wrong/massacre-kills-readers.py) is expected to fail.
