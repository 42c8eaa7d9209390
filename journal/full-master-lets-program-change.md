# A running program could be changed if a master had no room for its user's claims

## How it showed

One user's open files had taken that user's share of a master's memory. A program that the user then started could be opened for writing on another node.
And a program that the user created and wrote could be run there while it was still open.

## The cause

[A claim keeps writers and runners apart](running-program-opened-for-writing.md). An `exec` that was refused its claim went ahead without, so that nobody could stop all programs by filling a master.
And nobody waited for the claim of a new file, or heard that it had been refused.

## The fix

A master keeps room for running programs, above the limits at which all other record locks and claims stop. So open files and locks cannot keep a program from starting, and an `exec` that is refused all the same gives `ENFILE`.

A handle whose claim has been refused in the background, or that has created an executable file, takes the claim before it writes, truncates or allocates, if the file may be running.
That call then fails as an open would have, with `ENFILE` or `ETXTBSY`. Files that have never been executable are written as before, however full the master is.

## The test

[`full-master-lets-program-change`](../tests/bugs/wrong/full-master-lets-program-change.py), which shows both cases without the fix. No test fills the room that is kept for programs.

## The cost

All by reading. The first write to a file that was created executable can wait for a master's answer, and so gives `EIO` if the masters have just gone away.

An `exec` can now fail. With the default 2 GiB, that takes 180,000 claims of one user at one master, of which at least 50,000 are for running programs. If other locks have filled the master, it takes 26,000 such claims in all.
A node needs one claim for each program, however many processes run it. Record locks and claims could take two thirds of a master's memory, and with some 200,000 running programs can now take 93%.

## What is left

[A file that is made executable while it is open, stores through a mapping, and a fenced node's programs](full-master-loses-etxtbsy.md).
