# Programs cannot be killed

**This bug is open.**

## How it shows

Programs cannot be killed if a node's daemon, supervisor and undertaker are killed together. Start the node again, or run `umount -f`.

## The cause

A thread of the daemon that waits for a page cannot be killed, and keeps the device open. So the kernel never ends the connection, and the read that holds the page is never answered.

The background is in [The supervisor](the-supervisor.md).

## What was tried

Six ways that need no survivor were weighed, and none would do. [Whatever restarts the node now frees them](abandoned-mount-blocks-restart.md). They stay stuck if nothing does, and under systemd until the unit is stopped if the stuck thread is the daemon's.

## The test

[`killed-node-leaves-unkillable-programs`](../tests/bugs/stuck/killed-node-leaves-unkillable-programs.py) is expected to fail.
