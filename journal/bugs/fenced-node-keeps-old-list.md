+++
status = "fixed"
+++

# A node that was fenced keeps an old owner and list

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

While a node is fenced, another gives the top folder and a file a new owner and an access control list. The node rejoins. For the mount point, and for the file behind an O_PATH descriptor,
`getxattr` then says that there is no list, and the new owner's `chmod` gives EPERM. That lasts until something calls `stat`, or walks through the folder.
Right: once a change of a list or an owner has returned, every node shows it and judges by it (P35, P160). With CONTROL=1 there is no pause.

## The cause

`reopen_files` in crates/mount/src/handles/reopening.rs catches up only on open files, open folders and FIFOs. The kernel also keeps what O_PATH or a mount holds, and asks nothing before these calls.

## The fix

After a rejoin the node prunes the kernel's inodes, 256 at a time, and catches up on each that is left.

## The cost

The kernel's unused inodes go at each fencing. Before Linux 6.18 nothing can be pruned, so the node takes the lock of each inode that its kernel has. As for open files, it serves meanwhile, so by reading the old owner lasts until that inode's turn.

## The test

[`fenced-node-keeps-old-list`](../../tests/bugs/wrong/fenced-node-keeps-old-list.py) showed it on release 0.5.0, and passes now.
