+++
status = "fixed"
+++

# NFS 4.2 gives Linux 6.12 zeros for a file's bytes

Found by an independent tester of the gateways, with [the manual's earlier settings](../../docs/gateways.md).

## How it shows

It takes no fault. Debian's Linux 6.12, in QEMU, read files of 10 and 5,000 bytes as zeros, and got `EIO` for one of 3 MB. After a read and an append, the file's first line was zeros on every node.
Linux 6.1 under 4.2, and Linux 6.12 under 3, 4.0 and 4.1, read the right bytes. It breaks P2, P3 and P163.

## The cause

Ganesha 5.9 and 4.3 answer READ_PLUS with success, the end of the file, and one piece of data of length zero. A plain READ of the same file is right. That Linux 6.12 sends READ_PLUS is inferred, and its traffic was not read.

## The fix

The manual has `Minor_Versions = 0, 1;`, and the changelog has that as a step of the upgrade. The node is asked for no bytes, so it can do nothing.

## The cost

[Version 4.2 is refused](nfs-4-2-is-refused.md).

## The test

[`nfs-4-2-reads-zeros`](../../tests/bugs/wrong/nfs-4-2-reads-zeros.py) showed it with the earlier settings, and passes now.
