+++
status = "open"
class = "wrong-data"
issue = "**A node that was fenced keeps an old owner and list**, for the mount point and behind `O_PATH`, until a `stat`."
scripts = ["fenced-node-keeps-old-list"]
+++

# A node that was fenced keeps an old owner and list

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

While a node is fenced, another gives the top folder and a file a new owner and an access control list. The node rejoins. For the mount point, and for the file behind an O_PATH descriptor,
`getxattr` then says that there is no list, and the new owner's `chmod` gives EPERM. That lasts until something calls `stat`, or walks through the folder.
Right: once a change of a list or an owner has returned, every node shows it and judges by it (P35, P160). With CONTROL=1 there is no pause.

## The cause

By reading: `reopen_files` in crates/mount/src/handles/reopening.rs catches up only on open files, open folders and FIFOs. The kernel also keeps what O_PATH or a mount holds, and asks nothing before these calls.

## What was tried

Nothing yet.

## The test

[`fenced-node-keeps-old-list`](../../tests/bugs/wrong/fenced-node-keeps-old-list.py) is expected to fail.
