+++
status = "fixed"
+++

# A `chown` that names neither owner nor group keeps the set-id bits

## How it shows

On a local file system `chown(-1, -1)` clears a program's set-id bits. Here they stay. They give no privilege on the volume. An independent tester of the clients found it.

## The cause

The kernel leaves the clearing to us, and sends this call as a change of nothing. It sends the same before a write or an allocation, which must leave the bits if its caller is root.

## What was tried

Nothing was built. A look at the caller's system call could tell the two apart, and is left to try.

## The fix

The daemon looks at the caller's system call, but only for a change of nothing on a file that has a set-id bit.

## The test

[`chown-of-nothing-keeps-set-id`](../../tests/bugs/answers/chown-of-nothing-keeps-set-id.py) guards the fix.
