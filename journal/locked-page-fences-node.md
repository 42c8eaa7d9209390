# A node is fenced

**This bug is open.**

## How it shows

A node is fenced if a thread keeps a page locked for 5 s, and no loan of a processor reaches it. Do not freeze programs that use the volume.

## The cause

A recall waits for the page, and a late demote looks like a hang.

The background is in [A hostile user](a-hostile-user.md).

## What was tried

Nothing has been tried.

## The test

[`locked-page-fences-node`](../tests/bugs/users/locked-page-fences-node.py) is expected to fail, though it may pass by chance. It starves faulting threads on a node whose daemon lacks `CAP_SYS_NICE`.
