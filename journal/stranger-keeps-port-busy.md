# A stranger can use up a port's bandwidth, fill the log, or displace a member's handshake

**This bug is open.**

## How it shows

A stranger can use up a port's bandwidth, fill the log, or displace a member's handshake by flooding it. Firewall the cluster's ports.

## The cause

A caller is known only after its handshake, which costs time and a line in the log.

The background is in [A stranger could take every descriptor](stranger-takes-descriptors.md).

## What was tried

Unfinished handshakes are limited, so a flood no longer takes descriptors. No cure is known for the rest.

## The test

`tests/bugs/users/stranger-keeps-port-busy.py` displaces a slow handshake from a member's address.
