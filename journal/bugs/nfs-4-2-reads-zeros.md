+++
status = "open"
class = "wrong-data"
grave = true
issue = "**A workstation with Linux 6.12 that mounts by NFS 4.2, which is its default, reads zeros or `EIO` in place of every file's bytes**, and an append writes those zeros over the file. Put `Minor_Versions = 0, 1;` in Ganesha's `NFSV4` block, or mount with `vers=4.1`."
scripts = ["nfs-4-2-reads-zeros"]
+++

# NFS 4.2 gives Linux 6.12 zeros for a file's bytes

Found by an independent tester of the gateways, with [the manual's settings](../../docs/gateways.md).

## How it shows

It takes no fault. Debian's Linux 6.12, in QEMU, read files of 10 and 5,000 bytes as zeros, and got `EIO` for one of 3 MB. After a read and an append, the file's first line was zeros on every node.
Linux 6.1 under 4.2, and Linux 6.12 under 3, 4.0 and 4.1, read the right bytes. It breaks P2, P3 and P163.

## The cause

Ganesha 5.9 and 4.3 answer READ_PLUS with success, the end of the file, and one piece of data of length zero. A plain READ of the same file is right. That Linux 6.12 sends READ_PLUS is inferred, and its traffic was not read.

## What was tried

`Minor_Versions = 0, 1;` in the `NFSV4` block **cures it**: 4.2 is refused, and the script reads the right bytes by 4.1. Clients lose `SEEK_HOLE` and punching. `NFSV4=` in the script's environment adds such a line.

## The test

[`nfs-4-2-reads-zeros`](../../tests/bugs/wrong/nfs-4-2-reads-zeros.py) is expected to fail, and passes with `CONTROL=1`.
