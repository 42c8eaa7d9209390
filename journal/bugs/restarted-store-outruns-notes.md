+++
status = "open"
class = "lost-data"
issue = "**The masters' notes miss an old copy of the store that starts five times before a node joins,** as in a loop of crashes. After a crash of everything it is then believed if it lags by under 5 s, or by as long as etcd was away. Replicate synchronously."
no_test_yet = "A throwaway script showed it. A test is `store-without-noted-sync-believed` with four more starts of the store."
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

## What is left to try

Not counting a run in which nothing was written, or letting a node ask where a given run ended. Nothing has been tried.
