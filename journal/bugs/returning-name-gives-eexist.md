+++
status = "open"
class = "false-errors"
issue = "**A rename gives `EEXIST` for two files that were never there together** if another node moves both in and out several times during the call. Try again."
races = ["returning-name-gives-eexist"]
+++

# A rename is refused for two files that were never there together

## How it shows

Another node moves a rename's source and its target in and out by turns, several times during the call. With `RENAME_NOREPLACE` the rename gives `EEXIST`, though the two were never in place together.
By reading, the kernel's other verdicts on two inodes, such as `EISDIR`, can be as wrong. Nothing is changed.

## The cause

The kernel judges the two names by itself. `check_pair` reads the source again after the target, and takes a name that is as it was to have stood all along.

## What was tried

Renames beside moves at random times got right answers in over 8,000 tries, some with a slow link. The test has to hold back each of the node's reads.

A cure was built and thrown away. A rename changes its file's `ctime`, so each lookup's answer kept that time, and `check_pair` made the call start over if the source's had changed.
That did notice the returning name, but the script still got `EEXIST` in 5 of 5 runs. In the two that were timed the call started over once and took 4.4 s in place of 1.5 s, which fits a second pass whose
[freeze](../a-second-pass-that-cannot-lose.md) ran out after 3 s behind the paused readers. Such a pass cannot start over again.
Writes change that time too. A log that three other nodes appended to was renamed 236 times, with 216 second passes. They were no slower on an idle farm, but each takes the lock on the whole tree.

One fix is left to try: a count of changes in each directory, read with the name, which would change the protocol of hosts. It would spare the log its second passes,
but a pass that has lost its freeze would still have to fail with some other error.

## The verdict

The kernel decides alone, for GFS2 too, and the call changes nothing.

## The test

[`returning-name-gives-eexist`](../../tests/bugs/wrong/returning-name-gives-eexist.py) is expected to fail.
