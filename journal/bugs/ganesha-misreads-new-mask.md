+++
status = "open"
class = "users"
issue = "**A mask that newly takes away a right that others have does not hold by NFS until Ganesha has closed the file,** about a second after its last use. Take the right from the user's own entry."
races = ["ganesha-misreads-new-mask"]
+++

# NFS-Ganesha ignores a new mask on a file that it has open

## How it shows

It is what is left of [a wider bug](ganesha-misreads-mask.md), and was found while attacking that fix. A user read the file by version 3 just after the change, and was refused 3 s later.

## The cause

The node refuses Ganesha's opens, and Ganesha reads the list through the descriptor that it has.

## What is left to try

Failing the handles that Ganesha has of such a file.

## The test

[`ganesha-misreads-new-mask`](../../tests/bugs/users/ganesha-misreads-new-mask.py) is expected to fail.
