+++
status = "open"
class = "false-errors"
issue = "**The NFS gateway refuses version 4.2,** so workstations cannot find or punch holes. Mount by 4.1, or name no version."
scripts = ["nfs-4-2-is-refused"]
+++

# A mount by NFS 4.2 is refused

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](nfs-4-2-reads-zeros.md). A client that asks for 4.2 is told that the version is not offered. By 4.1 there is no `SEEK_HOLE`, `fallocate` or punching.

## The cause

The manual has `Minor_Versions = 0, 1;`, since Ganesha answers 4.2's READ_PLUS wrongly.

## What is left to try

A later Ganesha than 5.9.

## The test

[`nfs-4-2-is-refused`](../../tests/bugs/answers/nfs-4-2-is-refused.py) is expected to fail.
