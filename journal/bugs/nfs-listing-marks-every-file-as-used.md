+++
status = "open"
class = "wrong-data"
issue = "**A long listing by NFS sets each file's time of access,** so a purge keeps those files. List large trees on a node."
scripts = ["nfs-listing-marks-every-file-as-used"]
+++

# A listing by NFS marks every file as used

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

`ls -l` on a workstation sets the time of access of each file in the folder. So a purge keeps files that nobody uses.

## The cause

Ganesha opens each file to read its access list, and an open counts as an access.

## Why it stays

To count a server's first read, and not its open, would end this. It was reasoned and not built, since it errs the other way: a workstation that has a texture in its cache opens it each day and sends no read, so a purge would delete the files that are used most.
Version 3 has no open at all, and its check of a cached file reaches the node as the same open that `ls -l` causes.

## The test

[`nfs-listing-marks-every-file-as-used`](../../tests/bugs/wrong/nfs-listing-marks-every-file-as-used.py) is expected to fail.
