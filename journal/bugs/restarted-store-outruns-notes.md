+++
status = "fixed"
+++

# An old copy that has started five times is believed

## How it shows

[An independent attack](../attacking-notes-and-splices.md) found it, by reading and then on a cluster.

1. On one node, write a counter to a file and `fsync` it, ten times a second. Pause etcd.
2. Copy the store's folder with the store paused. After 10 s kill everything, and put the copy back with `cp -aT`.
3. Four times, start only the store, wait until it is ready, and kill it. Then start everything.

The counter read 70, where 169 had been synced. With three starts in step 3, the copy was refused. With etcd running and a copy that was 2.5 s old, one run of two believed it, and in the other etcd had heard in time.

## The cause

A store tells where its last four runs ended (`RUNS_TOLD`), and a noted run that it does not tell of [condemns nothing](old-copy-displaces-right-disk.md). Each start is a run, even if no node attaches.

## The fix

A master gives each node the last state that a sync has had noted, and the node has the store account for it, as a client does for what it has written itself (`Disk::require`). The store knows all its runs, so neither their number nor a run that it has never had lets a copy pass.
Leaving out the runs in which nothing was written would not do: a copy can be taken in just such a run.

It costs a node one more handshake with the store for each master that it connects to, and a task nothing.

## The test

[`restarted-store-outruns-notes`](../../tests/bugs/lost/restarted-store-outruns-notes.py), whose copy is also from before the store's last start.

A second model [attacked the fix](../noting-the-disks-marks.md#a-second-models-attack) with crashes of everything, stops and upgrades.
