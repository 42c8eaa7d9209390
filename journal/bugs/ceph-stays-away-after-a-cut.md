+++
status = "open"
class = "false-errors"
issue = "**Ceph stays out of reach after a cut of the network, for up to as long again**, so writes give `EIO`. Mount with `hard`."
scripts = ["ceph-stays-away-after-a-cut"]
+++

# Ceph stays out of reach after a cut of the network, for up to as long again

## How it shows

A model, as a tester of 0.7.0, found it.

The network between the nodes and Ceph drops everything for 15 s, as when a switch restarts. Ceph itself stays healthy. No node reaches it for about 12 s more, so every write gives `EIO`.
A longer cut costs more: the wait after it can be as long as the cut, up to two minutes.
Right: while the disk answers nobody, no call fails for 20 s, and work goes on within moments of its return (P82, P81).
It takes one fault. With CONTROL=1 the disk is the block store, with the same cut.

## The cause

Librados keeps its connection to an OSD for as long as the OSD is up, and TCP doubles its pause after each lost packet, so it tries at about 13 s and next at 26 s.
The block store's client replaces a connection that has been silent for 2.5 s, and `OPTIONS` in crates/ceph/src/lib.rs does as much for the monitors. Nothing does it for the OSDs.

## What was tried

Nothing yet.

## The test

[`ceph-stays-away-after-a-cut`](../../tests/bugs/answers/ceph-stays-away-after-a-cut.py) is expected to fail.
