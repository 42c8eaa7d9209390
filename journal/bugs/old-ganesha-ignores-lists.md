+++
status = "fixed"
+++

# Debian 12's own NFS-Ganesha lets a barred user read

## How it shows

This is what is left of [the same bug with the manual's server](ganesha-ignores-lists.md): a gateway that keeps Ganesha 4.3 gives the file away.

## The cause

That build judges by the mode, and opens the file as root.

## What was considered

The node could refuse such a server each file whose list gives anybody less than its mode implies. Its `libfsalvfs.so` lacks the symbol `acl_get_fd`, which tells the builds apart.
That would not stop a walk through a barred folder whose names the kernel has cached. It has not been tried.

## The fix

`gateway` refuses any version before 5.9, and says what to install. A server that root starts by hand on an ordinary mount is not checked.

## The test

[`gateway-starts-unsafely`](../../tests/bugs/users/gateway-starts-unsafely.py) checks the refusal with Debian 12's own build, and replaces this bug's own script.
