+++
status = "open"
class = "users"
issue = "**A stranger can use up a port's bandwidth, or displace a member's first handshake** by flooding it. Firewall the cluster's ports."
races = ["stranger-displaces-first-handshake"]
+++

# A stranger can use up a port's bandwidth, or displace a member's first handshake

## How it shows

A stranger can use up a port's bandwidth, or displace a member's first handshake by flooding it. Firewall the cluster's ports.

## The cause

A caller is known only after its handshake, which costs time.

The background is in [A stranger could take every descriptor](stranger-takes-descriptors.md).

## What was tried

Unfinished handshakes are limited, so a flood no longer takes descriptors, and [it no longer fills the log](stranger-fills-log.md). A member that has called before [keeps its place](stranger-displaces-handshake.md), unless the stranger shares its address.
Before its first handshake, nothing tells a member from a stranger. Bandwidth is spent before the process sees a packet, so only a firewall can save it. No fix is left to try.

## The test

[`stranger-displaces-first-handshake`](../../tests/bugs/users/stranger-displaces-first-handshake.py) is expected to fail.
