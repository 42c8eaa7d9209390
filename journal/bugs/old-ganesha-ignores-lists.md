+++
status = "open"
class = "users"
issue = "**Through Debian 12's own NFS-Ganesha 4.3, a user whom an access control list bars can read the file.** Install 5.9 from the backports."
scripts = ["old-ganesha-ignores-lists"]
+++

# Debian 12's own NFS-Ganesha lets a barred user read

## How it shows

This is what is left of [the same bug with the manual's server](ganesha-ignores-lists.md): a gateway that keeps Ganesha 4.3 gives the file away.

## The cause

That build judges by the mode, and opens the file as root.

## What is left to try

The node could refuse such a server each file whose list gives anybody less than its mode implies. Its `libfsalvfs.so` lacks the symbol `acl_get_fd`, which tells the builds apart.
That would not stop a walk through a barred folder whose names the kernel has cached. It has not been tried.

## The test

[`old-ganesha-ignores-lists`](../../tests/bugs/users/old-ganesha-ignores-lists.py) is expected to fail.
