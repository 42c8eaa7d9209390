# A running program can be written to after a fencing, or by a user with very many open files

**This bug is open.**

## How it shows

A node that has a program open for writing is fenced, and another node starts the program. The first rejoins, and its old handle can still write.
And a user who has about 87,000 files open for writing on one node can open a running program for writing.

## The cause

[A lock keeps writers and runners apart](running-program-opened-for-writing.md). A node that rejoins asks for it again, and ignores a refusal. An open that is refused it for lack of an allowance goes ahead without.

## What was tried

Nothing has been built. A fix is left to try: the handle could be broken in the first case, and the open refused in the second.

## The test

[`fenced-writer-changes-running-program`](../tests/bugs/wrong/fenced-writer-changes-running-program.py) and [`many-open-files-lose-etxtbsy`](../tests/bugs/wrong/many-open-files-lose-etxtbsy.py) are expected to fail, though they may pass by chance.
