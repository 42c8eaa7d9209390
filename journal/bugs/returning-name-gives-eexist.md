+++
status = "fixed"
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

A count of changes in each directory, read with the name, was not built. It would change the protocol of hosts.

## The fix

Where the kernel is about to refuse a rename by the two inodes alone, and the source's name may have changed, the target's lookup freezes both directories and reads both names (`compare` in `names::pairs`).
That is so with `RENAME_NOREPLACE`, and if only one of the two is a directory. If both stand, the refusal is true. If the source has gone, the call starts over.
A second pass cannot, and gives `EIO`. So does a call whose freeze runs out four times.

Unlike the cure above, this adds no second pass for names that stand, and a rename that is going to succeed freezes nothing.

## The cost

Such a refusal in a hot directory takes the lock on the tree and a gate for a moment. `mv` onto an existing name meets that, since it tries `RENAME_NOREPLACE` first.
So does any rename onto an existing name there whose flags cannot be read, as from an `io_uring`.

## What is left

By reading, a refusal for lack of permission (`check_names_under_mode`) still reads each name only once more, so it can be given where `ENOENT` was due.

## The test

[`returning-name-gives-eexist`](../../tests/bugs/wrong/returning-name-gives-eexist.py). It used to pass if the rename outlasted five rounds of moves. The moves now go on until the rename ends, and its error is checked.
