+++
status = "fixed"
+++

# A node with 500,000 locks is fenced as it unmounts

## How it shows

An independent tester of large loads found it, on release 0.5.0.

A node with `memory = "4G"` has read 500,000 small files, and is then stopped in the ordinary way, with nothing else wrong. It goes silent for over 5 s,
is marked dead, and the fence agent cuts its machine's power. Right: it leaves, and nobody is fenced (P112, P72, P73).

## The cause

`Filesystem::stop` released every inode's lock in one go, and `Client::release_all` all the rest. All those demotes were started without a pause, so the node's one thread sent no pulse and renewed no lease.

## The fix

A node that stops keeps 1,024 releases going. The lock client [sheds in steps](shedding-after-a-masters-death-fences-node.md#the-fix), and the member starts at most 256 demotes in one turn of its event loop.

## The test

[`large-node-is-fenced-as-it-leaves`](../../tests/bugs/stuck/large-node-is-fenced-as-it-leaves.py) shows it on release 0.5.0, on a machine that is slow enough.
