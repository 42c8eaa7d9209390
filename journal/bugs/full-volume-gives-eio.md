+++
status = "open"
class = "false-errors"
issue = "**A full volume gives `EIO` or `SIGBUS` in place of `ENOSPC`, and writes take seconds,** while other programs keep freeing a little, or on an overloaded farm. Heed the warning of `status` at 95%."
races = ["full-volume-gives-eio"]
+++

# Filling the volume gave other nodes `EIO` and `SIGBUS`

## How it shows

Filling the volume gave other nodes `EIO` and `SIGBUS` on an overloaded farm. Heed the warning of `status` at 95%.

Four or five nodes are enough, if some programs keep deleting while others keep writing. In [a check of the promises](../promise-checks.md), the `fallocate` that was filling the volume gave `EIO`,
and a frame of 6 MB took 11.3 s to write on the same node.

## The cause

`Node::find_room` gives `ENOSPC` only when a search finds nothing. While others delete, each search finds a scrap, and takes a group's lock for it. So a large call can go on, scrap by scrap,
until its 25 s are over, and then it gives `EIO`. A node makes one search at a time, so its other writers queue behind that call. The trace of the slow frame's node shows about 50 groups taken
in each second of its wait. That the frame waited in that queue is by reading.

The first sighting, in the soak with 96 nodes on 8 cores and the seed 1050396809, is not traced. There it was reads of a shared page that failed.

The background is in [The soak runs](../soak-runs.md) and [Searching a full volume](../searching-a-full-volume.md).

## What was tried

A long allocation now [gives `ENOSPC` if the hole that it is filling is larger than the free space](scraps-give-eio.md). That leaves one that would just fit, and the other writers' waits.

**A search that began with the groups which the last one had seen was built, and dropped.** It saves the look over the volume for each scrap, but each group's lock and header still take their round trips.
The script gave `EIO` after 25 s as before, and did so with the store only 10 ms late too.

The fix that is left to try is to take several groups at once. Any such gain only raises the number of scraps that it takes to use up the call's time.

## The test

[`full-volume-gives-eio`](../../tests/bugs/wrong/full-volume-gives-eio.py) is expected to fail. It allocates 25 MiB in 400 scraps, from a store that is 20 ms late. No test shows the other writers' waits.
