+++
status = "fixed"
+++

# One failed write on the store's own disk fences a node

## How it shows

The store's folder is on ext4, and for 3 s every write to its stripes fails, by `chattr +i`. A short overwrite succeeds, as documented. An overwrite of 4 MiB gives `EIO` after 0.02 s, and its node ends its incarnation with `cannot write the journal`.
A program that held an `flock` on another file there is killed. The node then fails to start again until the fault ends, and was fenced 5 to 46 times. The replay of its journal fails meanwhile too, so its locks wait.

It showed in 4 runs of 4, and in none of 2 without the fault. Nothing that had been confirmed was seen to be lost.

It was found by an independent tester of the operator's tools.

## The promise

P299, and `docs/block-store.md`: "If its disk only fails a write, the store keeps that in the log, says so, and tries again each second." P82: nobody is fenced while the disk answers nobody.

## The cause

Only a checkpoint is tried again. `try_write_unlogged` and `make_room` (`crates/store/src/volume/mod.rs`) touch the stripes before they answer, and pass the host's error to the client.
`PatientDisk::persist` (`crates/fs/src/volume/patient.rs`) waits only on `NoSpace`, so `write_commits` (`crates/fs/src/filesystem.rs`) gives the incarnation up. By reading, every node that commits new data during the fault meets that.

## The fix

Only a lack of space now reaches the client. A long write that the host fails goes to the log instead, and so does one whose allocation it fails. The checkpoint then tries again each second, as for a short write.

Waiting in the node was rejected: on a SAN a failed write may be one node's own path, and that node should go. Waiting in the store's allocation would hold up preempts and short writes.

The cost is that streams fill the log during the fault, and then every write and lease waits. A write whose allocation failed takes its space later, from the reserve if the host is full by then.

## The test

[`failed-store-write-fences-node`](../../tests/bugs/stuck/failed-store-write-fences-node.py).
