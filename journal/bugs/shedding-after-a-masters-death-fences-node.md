+++
status = "fixed"
+++

# A node that must shed very many locks after a master's death is fenced

## How it shows

An independent tester of large loads found it, on release 0.5.0.

A node with `memory = "6G"` has read 1,000,000 small files. Each of two masters has 500,000 locks, and is within its memory. One is killed.
The other is then over its memory, and asks for half of the locks back. The healthy node goes silent for over 5 s, and is fenced, for its silence or for a slow link.
Right: the master's death goes unnoticed (P10), and nobody is fenced for another's failure (P73).

## The cause

`Master::ask_to_shed` asks for the whole excess at once, and the client evicted that many in one go. Pulses, renewals and the demotes that other nodes wanted all waited behind them.

## The fix

The client lists the locks that are to go, and evicts the next only while fewer than 256 are departing. So a callback waits behind no more than that. The master stays over its budget until the node has caught up.

## The test

[`shedding-after-a-masters-death-fences-node`](../../tests/bugs/stuck/shedding-after-a-masters-death-fences-node.py) shows it on release 0.5.0, on a machine that is slow enough. `a_node_gives_very_many_locks_back_a_few_at_a_time` tests the bound.
