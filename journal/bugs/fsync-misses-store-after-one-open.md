+++
status = "fixed"
+++

# `fsync` missed another node's store to a mapping of a hot file

## How it showed

An independent tester of [a fix](sync-misses-other-nodes-changes.md) found it. One node opened a file. Within two seconds a program on another stored to a mapping of it. The first node's `fsync` returned 0, the second crashed, and the store was lost.
On one machine it would have been kept.

## The cause

Two handoffs in two seconds make a file hot, and the open and the store are two. An `fsync` accepted the deferred lock of a hot file, which takes no pages from other nodes' mappings.

## What was tried

With `lock_exactly` in every `fsync`, the store was kept. But each sync then ends the file's hosting, and needs a master. In one run of each on a busy machine, three nodes made 7,900 synced appends to one file in 8 s, in place of 22,300.
With the masters away, the `fsync` of a node that held the deferred lock gave `EIO` after 25 s. That breaks P88 for every shared log, so the change was undone.

## The fix

A node tells the host before it hands out a writable page, and is then a *storer* (`fs::peers::storers`). An `fsync` has the host call the storers, which send their pages. A new host takes every holder of the lock for a storer, until it has said otherwise.

`msync` was [left out until 0.6.0](fdatasync-skips-other-nodes-stores.md), and with it an `fdatasync` through the mapped handle.
With those covered as well, every `msync` of the render job took all nodes' pages away: four nodes made 65 to 92 tasks a second, against 92 to 124, on a noisy machine.

## The cost

An `fsync` of a hot file now needs its host, and each storer. The protocol has changed.

## The test

[`fsync-misses-store-after-one-open`](../../tests/bugs/lost/fsync-misses-store-after-one-open.py), and the story `a_sync_covers_another_nodes_store_after_the_host_has_changed`, which fails if a new host starts with no storers.
The story's first two drafts passed even so. One waited at random before each crash, and the other killed a node that was not the host.
