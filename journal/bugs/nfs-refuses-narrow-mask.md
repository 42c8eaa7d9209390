+++
status = "open"
class = "false-errors"
issue = "**By NFS, nobody can use a file or folder whose list has a mask that lacks a right that others have.** Widen the mask on a node, or take the right from others."
scripts = ["nfs-refuses-narrow-mask"]
+++

# NFS refuses everybody a file whose mask gives less than others have

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](ganesha-misreads-mask.md). Even the owner gets `EACCES`. Linux's clients still list the folder that holds it, but libnfs does so only by version 3.

## The cause

The node cannot tell for whom Ganesha is asking, and Ganesha would misjudge some users.

## What is left to try

A Ganesha that applies the mask.

## The test

[`nfs-refuses-narrow-mask`](../../tests/bugs/answers/nfs-refuses-narrow-mask.py) is expected to fail.
