+++
status = "open"
class = "hangs"
issue = "**A node that must shed very many locks after a master's death is fenced**."
races = ["shedding-after-a-masters-death-fences-node"]
+++

# A node that must shed very many locks after a master's death is fenced

## How it shows

An independent tester of large loads found it, on release 0.5.0.

A node with `memory = "6G"` has read 1,000,000 small files. Each of two masters has 500,000 locks, and is within its memory. One is killed.
The other is then over its memory, and asks for half of the locks back. The healthy node goes silent for over 5 s, and is fenced, for its silence or for a slow link.
Right: the master's death goes unnoticed (P10), and nobody is fenced for another's failure (P73).

## The cause

By reading: `Master::ask_to_shed` asks for the whole excess at once, and `Client::shed_where` (crates/lock/src/client/mod.rs) evicts that many in one go,
so that the node's one thread sends no pulse and renews no lease. With CONTROL=1 the masters have their default memory, and one is killed all the same.

## What was tried

Nothing yet.

## The test

[`shedding-after-a-masters-death-fences-node`](../../tests/bugs/stuck/shedding-after-a-masters-death-fences-node.py) shows it only in some runs.
