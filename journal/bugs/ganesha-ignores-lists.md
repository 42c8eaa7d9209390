+++
status = "open"
class = "users"
issue = "**Through Debian's NFS-Ganesha, a user whom an access control list bars can read the file.** Serve such shows by SMB, and give NFS only folders that their modes protect."
scripts = ["ganesha-ignores-lists"]
+++

# Debian's NFS-Ganesha lets a barred user read

## How it shows

A file has the mode 0644, and a list that gives one user no rights. On the mount, that user gets `EACCES`. Through a gateway with [the manual's settings](../../docs/gateways.md), the same user reads it, by NFS versions 3 and 4.
A file whose mode bars the user is refused both ways.

## The cause

Debian 12 builds Ganesha 4.3 [without its support for lists](../handles-that-last.md). It judges by the mode, and then opens the file as root. So the daemon never learns who asked.

## What is left to try

A Ganesha that is built with `ENABLE_VFS_POSIX_ACL`, and the kernel's own NFS server.

## The test

[`ganesha-ignores-lists`](../../tests/bugs/users/ganesha-ignores-lists.py) is expected to fail.
