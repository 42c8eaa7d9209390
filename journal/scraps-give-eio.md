# An allocation on a full volume gave `EIO` in place of `ENOSPC`

## How it showed

In [a check of the promises](promise-checks.md), a large `fallocate` on a full volume gave `EIO` after 25 s, while other programs were deleting small files.

## The cause

`ENOSPC` came only from a search for room that found nothing. While others delete, each search finds a scrap, so the call went on until its time was up.

## The fix

Once an allocation has lasted 7 s, the volume's usage shows all that other nodes had freed before it began. From then on it fails with `ENOSPC` if the hole that it is filling is larger than the free space.

## The test

`tests/bugs/wrong/scraps-give-eio.py`.

## The cost

By reading, an allocation that has lasted that long reads the slots' counters now and then. It may fail while another node is still freeing a very large file, where it could have kept pace with that.

## What is left

The node's other writers still queue behind its searches for those 7 s. An allocation that would just fit, but only in scraps, can still run out of time. See [the open bug](full-volume-gives-eio.md).
