+++
status = "fixed"
+++

# After a gateway is fenced, a file can give NFSv3 clients `EIO` for good

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

An NFSv3 workstation writes to a file through the gateway of docs/gateways.md. The gateway's daemon is paused until it is fenced, and rejoins by itself. Another node then writes the file afresh, and syncs it.
From then on every NFSv3 client, a new one too, gets NFS3ERR_IO for each read and write of that file, until Ganesha is restarted. The manual asks for that only if the daemon restarts.
Right: the loss is reported, and the gateway then serves every change that has returned on any node (P163).

## The cause

`Handles::survivors` in crates/mount/src/handles/table.rs breaks a writable handle for good, and lets its process live. Ganesha keeps one descriptor for each file, for all NFSv3 clients, and does not open it again.

## The fix

[Nothing that an NFS server was told can be lost](../an-nfs-servers-changes.md), so a fencing does not break its handles.

## The cost

None beyond those commits.

## Since release 0.7.0

The node knows a server by [its mount](../one-writing-side.md#whose-call-it-is).

## The test

[`fenced-gateway-fails-file-for-good`](../../tests/bugs/lost/fenced-gateway-fails-file-for-good.py) showed it on release 0.5.0. Later settings had Ganesha close its descriptor after a second, so the script could no longer fail. It now keeps the file open by version 4, and fails if the node takes the server for an ordinary program.
