+++
status = "open"
class = "lost-data"
issue = "**`fsync` can miss another node's store to a mapping**, which is then lost if that node crashes. Call `msync` on the node that stored."
races = ["fsync-misses-store-after-one-open"]
+++

# `fsync` misses another node's store to a mapping of a hot file

## How it shows

An independent tester of [a fix](sync-misses-other-nodes-changes.md) found it. One node opens a file. Within two seconds a program on another stores to a mapping of it. The first node's `fsync` returns 0, the second crashes, and the store is lost.
On one machine it would be kept. It is kept if the node that stored calls `msync` or `fsync`, or if the change was a `write`.

## The cause

Two handoffs in two seconds make a file hot, and the open and the store are two. An `fsync` accepts the deferred lock of a hot file, which takes no pages from other nodes' mappings (`fs/src/durability.rs`).

## What was tried

With `lock_exactly` in every `fsync`, the store was kept. But each sync then ends the file's hosting, and needs a master. In one run of each on a busy machine, three nodes made 7,900 synced appends to one file in 8 s, in place of 22,300.
With the masters away, the `fsync` of a node that held the deferred lock gave `EIO` after 25 s, where it now succeeds at once. That breaks P88 for every shared log, so the change was undone.

What is left to try is for the host to ask only the nodes that have writable pages to send them. That is a change of protocol.

## The test

[`fsync-misses-store-after-one-open`](../../tests/bugs/lost/fsync-misses-store-after-one-open.py). It shows the bug only if the store comes within two seconds of the open.
