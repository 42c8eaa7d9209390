+++
status = "fixed"
+++

# The manual's NFS-Ganesha let a barred user read

## How it shows

It was found while the gateways were first tested. A file had the mode 0644, and a list that gave one user no rights. That user read it by NFS versions 3 and 4.

## The cause

Debian 12 builds Ganesha 4.3 [without its support for lists](../handles-that-last.md). It judges by the mode, and then opens the file as root.

## The fix

The manual and the tests take Ganesha 5.9 from Debian's backports, which has that support. It costs the operator an upgrade.
[Nothing yet stops 4.3](old-ganesha-ignores-lists.md), and 5.9 [is kept from one kind of mask](ganesha-misreads-mask.md).

## The test

[`ganesha-ignores-lists`](../../tests/bugs/users/ganesha-ignores-lists.py).
