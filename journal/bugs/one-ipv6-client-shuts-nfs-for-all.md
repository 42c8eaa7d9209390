+++
status = "fixed"
+++

# One IPv6 address among the clients shuts NFS for all

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

With `--clients 127.0.0.1,::1`, or `0.0.0.0/0`, the gateway runs but exports nothing.

## The cause

Each entry was written as a network, and Ganesha 5.9 reads only prefixes from 1 to 99. It drops an export that it cannot read, and goes on.

## The fix

An address is written bare, and a prefix of 0 as its two halves, since `*` would let the other family in. A prefix from 100 to 127 is refused, with advice. Ganesha runs with `-x`, so any other error in its settings ends it.

## The test

[`one-ipv6-client-shuts-nfs-for-all`](../../tests/bugs/answers/one-ipv6-client-shuts-nfs-for-all.py) shows it on release 0.7.0, and passes now.
