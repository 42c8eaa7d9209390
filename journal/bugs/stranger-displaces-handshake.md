+++
status = "fixed"
+++

# A stranger with many addresses could displace a member's handshake

## How it showed

A stranger called the store once from each of 1,100 addresses. A slow handshake from a node's address was hung up on.

## The cause

A full [lobby](stranger-takes-descriptors.md) turned out the oldest handshake of the addresses that had the most, and a member's counted like any other.

## The fix

The lobby remembers each address from which a handshake has succeeded, and leaves eight handshakes from it uncounted. A flood from such an address still displaces only that address.

## The test

[`stranger-keeps-port-busy`](../../tests/bugs/users/stranger-keeps-port-busy.py), and `strangers_do_not_displace_a_handshake_from_a_members_address` in `net::lobby`.

## The cost

By reading: one address in memory for each machine that has called.

## What is left

A member is not protected until its first handshake with that process, nor from a stranger on its own machine. [A flood does other harm too](stranger-keeps-port-busy.md).
