# A lease (`F_SETLEASE`) can have a holder on each node

**This bug is open.**

## How it shows

A lease (`F_SETLEASE`) can have a holder on each node. Turn leases off in servers such as Samba.

## The cause

The kernel grants leases without a request, and FUSE has no way to refuse or break one.

The background is in [What FUSE leaves no way to do](what-fuse-leaves-no-way-to-do.md).

## What was tried

Nothing has been tried.

## The test

[`lease-two-holders`](../tests/bugs/lost/lease-two-holders.py) is expected to fail.
