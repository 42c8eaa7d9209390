+++
status = "fixed"
+++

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

[`full-master-lets-program-change`](../../tests/bugs/wrong/full-master-lets-program-change.py), which shows both cases without the fix. `a_full_master_has_room_for_programs_to_run_but_not_without_end`, among the lock protocol's tests, fills the room that is kept for programs.

## The cost

The first write to a file that was created executable can wait for a master's answer. With all masters stopped it gave `EIO` after 25 s, where it used to succeed at once.
Creating, writing and closing 2,000 such files took 0.47 ms each in a development build, and 0.27 ms in a release build without the fix; that is one run of each. The rest is by reading.

An `exec` can now fail. With the default 2 GiB, that takes 180,000 claims of one user at one master, of which at least 50,000 are for running programs. If other locks have filled the master, it takes 26,000 such claims in all.
A node needs one claim for each program, however many processes run it. Record locks and claims could take two thirds of a master's memory, and with some 200,000 running programs can now take 93%.
Glocks keep their third all the same, so such a master can pass its budget by about a quarter. That takes several users, since one user's claims stop at 23%.

## What is left

[A file that is made executable while it is open, stores through a mapping, and a fenced node's programs](full-master-loses-etxtbsy.md).

## Attempts to break it

Nothing broke.

- Eight workers on four nodes made about 3,200 programs with `cp`, `install`, `tar`, `git`, `strip` and two linkers, while one master was killed and another paused. Each was at once run on two nodes, opened for writing on the second, and run again. No call failed, and no such round took much over 3 s.
- Two other nodes tried without pause to run each of 2,400 programs while it was being created. No write was refused. By reading one can be, with `ETXTBSY`; on a local file system the same race fails the `open`.
- With all masters stopped, a first write, truncate and allocation each gave `EIO` and changed nothing. Afterwards the write succeeded when tried again, and no claim was left behind, even by a writer that had been killed. A handle kept its claim through a fencing.
- Sixty appends of 5 MiB to new programs, half of them through an io_uring, arrived whole. The kernel sends a call's pieces one at a time, so none can pass another that waits for the claim.
