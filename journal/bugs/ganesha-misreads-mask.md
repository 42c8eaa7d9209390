+++
status = "open"
class = "users"
issue = "**Through NFS-Ganesha, a list's mask does not take away a right that others have.** Take it from the user's own entry."
scripts = ["ganesha-misreads-mask"]
+++

# NFS-Ganesha lets in a user whom only a list's mask bars

## How it shows

It was found by widening the test of lists for Ganesha 5.9. A file has `user:artist:r--`, `mask::-w-` and `other::r--`. The mount refuses the artist, and NFS versions 3 and 4 do not.

## The cause

By reading: Ganesha turns the list into NFSv4's entries. It denies a right that the user's entry lacks, but not one that only the mask takes away. So the user gets what others have.

## What is left to try

A later Ganesha, or having the node refuse an NFS server any file whose mask lacks a right that others have. Neither has been tried.

## The test

[`ganesha-misreads-mask`](../../tests/bugs/users/ganesha-misreads-mask.py) is expected to fail.
