+++
status = "open"
class = "wrong-data"
issue = "**By NFS, `..` of a folder that the farm has moved can be its old parent,** as on ext4. Linux's client does not ask for it. On others, use full paths."
scripts = ["nfs-gives-a-moved-folders-old-parent"]
+++

# NFS gives a moved folder's old parent

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

The farm moves a folder in which a workstation has been. The gateway still gives the old parent as `..`, to new clients too. Linux's client keeps `..` itself.

## The cause

Ganesha 5.9 keeps each directory's parent, whatever its cache's other settings. It does the same on ext4.

## Why it stays

The server sends the mount no request for this. Its logs name a time limit, `expire_time_parent`, but no setting for that was found in its programs. A newer Ganesha has not been tried.

## The test

[`nfs-gives-a-moved-folders-old-parent`](../../tests/bugs/wrong/nfs-gives-a-moved-folders-old-parent.py) is expected to fail. It also asserts that ext4 does the same.
