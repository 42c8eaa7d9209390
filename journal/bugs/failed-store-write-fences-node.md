+++
status = "open"
class = "hangs"
issue = "**If the store's own disk fails one long write, or one write to new space, the node that sent it is fenced at once.** It loses what it had not synced, and its programs that hold locks are killed. Keep the store on redundant disks."
scripts = ["failed-store-write-fences-node"]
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

## A cure to try

After a failed long write, log it instead. Try a failed allocation again each second, unless it is for lack of space. Or have `persist`, and the start of a journal, wait on `DiskError::Failed` as they do for room.

## The test

[`failed-store-write-fences-node`](../../tests/bugs/stuck/failed-store-write-fences-node.py) is expected to fail.
