+++
status = "fixed"
+++

# A running program could be written to after a fencing, or by a user with very many open files

## How it showed

A node that had a program open for writing was fenced, and another node started the program. The first rejoined, and its old handle could still write.
And a user who had about 87,000 files open for writing on one node could open a running program for writing.

## The cause

[A claim keeps writers and runners apart](running-program-opened-for-writing.md). A node that rejoined asked for it again, and ignored a refusal. An open that was refused it for lack of an allowance went ahead without.

## The fix

A node that rejoins takes each writer's claim as an `open` would, before it serves any request. If that fails, the handle gives `EIO` from then on.

Claims no longer count against a node's allowance of record locks, since the limit on open files bounds them. If a master has no room for one, an open for writing of a file that may be running gives `ENFILE`.
An `exec` has [room of its own](full-master-lets-program-change.md).

## The test

[`fenced-writer-changes-running-program`](../../tests/bugs/wrong/fenced-writer-changes-running-program.py), [`many-open-files-lose-etxtbsy`](../../tests/bugs/wrong/many-open-files-lose-etxtbsy.py) and [`full-master-lets-writer-in`](../../tests/bugs/wrong/full-master-lets-writer-in.py).

## The cost

By reading: a rejoin waits for a master once more if an executable file is open for writing. That `ENFILE` is new.

## What is left

[A claim that nobody waits for can still be refused by a full master](full-master-loses-etxtbsy.md). And a fenced node's claims are freed like its other locks, so others can write to the programs that it runs until it has rejoined.
