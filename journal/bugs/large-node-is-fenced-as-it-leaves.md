+++
status = "open"
class = "hangs"
issue = "**A node with 500,000 locks is fenced as it unmounts**."
races = ["large-node-is-fenced-as-it-leaves"]
+++

# A node with 500,000 locks is fenced as it unmounts

## How it shows

An independent tester of large loads found it, on release 0.5.0.

A node with `memory = "4G"` has read 500,000 small files, and is then stopped in the ordinary way, with nothing else wrong. It goes silent for over 5 s,
is marked dead, and the fence agent cuts its machine's power. Right: it leaves, and nobody is fenced (P112, P72, P73).

## The cause

By reading: `Client::release_all` (crates/lock/src/client/mod.rs) evicts every lock in one go, and all the demotes are started without a pause,
so that the node's one thread sends no pulse and renews no lease. With CONTROL=1 the node has read only 20,000 of the files.

## What was tried

Nothing yet.

## The test

[`large-node-is-fenced-as-it-leaves`](../../tests/bugs/stuck/large-node-is-fenced-as-it-leaves.py) shows it only in some runs.
