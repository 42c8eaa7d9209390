# Programs cannot be killed

**This bug is open.**

## How it shows

Programs cannot be killed if a node's daemon, supervisor and undertaker are killed together. Run `umount -f`.

## The cause

A thread of the daemon that waits for a page cannot be killed, and keeps the device open. So the kernel never ends the connection, and the read that holds the page is never answered.

The background is in [The supervisor](the-supervisor.md).

## What was tried

Six ways that need no survivor were weighed, and none would do. The service manager could force the mount off; that has not been tried.

## The test

[`killed-node-leaves-unkillable-programs`](../tests/bugs/stuck/killed-node-leaves-unkillable-programs.py) is expected to fail.
