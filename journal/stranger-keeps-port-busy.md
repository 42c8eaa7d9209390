# A stranger can use up a port's bandwidth, fill the log, or displace a member's first handshake

**This bug is open.**

## How it shows

A stranger can use up a port's bandwidth, fill the log, or displace a member's first handshake by flooding it. Firewall the cluster's ports.

## The cause

A caller is known only after its handshake, which costs time and a line in the log.

The background is in [A stranger could take every descriptor](stranger-takes-descriptors.md).

## What was tried

Unfinished handshakes are limited, so a flood no longer takes descriptors. A member that has called before [keeps its place](stranger-displaces-handshake.md), unless the stranger shares its address.
The log's lines could be summed up, which has not been tried. Bandwidth is spent before the process sees a packet, so only a firewall can save it.

## The test

[`stranger-fills-log`](../tests/bugs/users/stranger-fills-log.py) is expected to fail.
