+++
status = "fixed"
+++

# After a gateway is fenced, an NFS client's COMMIT can succeed over lost writes

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

Four NFSv4 workstations each write their own part of one file through the gateway of docs/gateways.md. The gateway's daemon is paused until it is fenced, loses the writes, and rejoins by itself.
Each workstation then calls `fsync`, which is a COMMIT. Only the first one or two fail. The others succeed though their bytes are gone, and Ganesha has not restarted, so no client would send them again.
Right: a COMMIT that succeeds covers its client's writes. This breaks the second promise (what `fsync` confirmed survives), and P48 for the workstations' handles.

## The cause

A loss is told once (`Losses::tell` in crates/mount/src/durability/losses.rs). Ganesha seems to commit through a handle that it opens for the purpose, and not through the broken one that wrote.
It counts on dying with the unsynced data, but `Handles::survivors` in crates/mount/src/handles/table.rs lets it live.

## The fix

[Each change that an NFS server makes is committed before its reply](../an-nfs-servers-changes.md).

## The cost

Each NFS write, and each change of names or attributes, waits for a commit.

## The test

[`nfs-commit-hides-lost-writes`](../../tests/bugs/lost/nfs-commit-hides-lost-writes.py) showed it on release 0.5.0, and passes now.
